"""Averages the yield of each plot in a window, and emits the map as one line of SVG."""

import json
from collections import defaultdict
from statistics import fmean

import furrow

PLOT_METERS = 10


def render_map(title: str, yields: dict[tuple[int, int], float]) -> str:
    columns, rows = zip(*yields, strict=True)
    highest = max(1, *yields.values())
    squares = "".join(
        f'<rect x="{column}" y="{-row}" width="1" height="1" fill="hsl({120 * grams / highest:.0f},60%,45%)">'
        f"<title>{grams:.1f} g in a frame</title></rect>"
        for (column, row), grams in sorted(yields.items())
    )
    bounds = f"{min(columns)} {-max(rows)} {max(columns) - min(columns) + 1} {max(rows) - min(rows) + 1}"
    return f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="{bounds}"><title>{title}</title>{squares}</svg>'


@furrow.stateless
def draw_map(context: furrow.Context, message: furrow.Message) -> None:
    assert message.window, "the stage needs the key window"
    plots = defaultdict(list)
    for member in message.window.messages:
        row = json.loads(member.payload)
        if "east_m" in row and not row["error"]:
            plots[int(row["east_m"] // PLOT_METERS), int(row["north_m"] // PLOT_METERS)].append(row["yield_g"])
    if plots:
        yields = {plot: fmean(grams) for plot, grams in plots.items()}
        context.emit("map", render_map(f"{message.window.start:%Y-%m-%d %H:%M} UTC", yields))


if __name__ == "__main__":
    draw_map.run()
