"""Averages the yield of each plot, and emits the map as one line of SVG shortly after each change."""

import json

import furrow

PLOT_METERS = 10
RENDER_DELAY_SECONDS = 1


def render_map(plots: furrow.KeyedState[bool]) -> str:
    yields = {tuple(map(int, name.split(","))): grams / frame_count for name, (grams, frame_count) in plots.items()}
    columns, rows = zip(*yields, strict=True)
    highest = max(1, *yields.values())
    squares = "".join(
        f'<rect x="{column}" y="{-row}" width="1" height="1" fill="hsl({120 * grams / highest:.0f},60%,45%)">'
        f"<title>{grams:.0f} g in a frame</title></rect>"
        for (column, row), grams in yields.items()
    )
    bounds = f"{min(columns)} {-max(rows)} {max(columns) - min(columns) + 1} {max(rows) - min(rows) + 1}"
    return f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="{bounds}">{squares}</svg>'


@furrow.keyed(bool)
def update_map(context: furrow.Context, plots: furrow.KeyedState[bool], message: furrow.Message) -> None:
    """plots.value is whether the timer is set."""
    if message.timer:
        context.emit("map", render_map(plots))
        plots.value = False
        return
    row = json.loads(message.payload)
    if row["error"]:
        return
    name = f"{int(row['east_m'] // PLOT_METERS)},{int(row['north_m'] // PLOT_METERS)}"
    grams, frame_count = plots.get(name, (0, 0))
    plots[name] = grams + row["yield_g"], frame_count + 1
    if not plots.value:
        context.set_timer("render", RENDER_DELAY_SECONDS)
        plots.value = True


if __name__ == "__main__":
    update_map.run()
