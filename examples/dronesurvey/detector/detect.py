"""Counts the plants of a frame on the vehicle that took it. Only the count crosses the radio."""

import json
from pathlib import Path

import furrow

MODEL = json.loads(Path("model.json").read_text())


def measure_plants(pixels: bytes, width: int) -> list[int]:
    """Return the pixel count of each connected area of vegetation."""
    remaining = {
        (index % width, index // width)
        for index, (red, green, blue) in enumerate(zip(pixels[0::3], pixels[1::3], pixels[2::3], strict=True))
        if 100 * (2 * green - red - blue) > MODEL["excess_green_percent"] * (red + green + blue)
    }
    sizes = []
    while remaining:
        area = [remaining.pop()]
        for x, y in area:
            area += (neighbors := remaining & {(x + 1, y), (x - 1, y), (x, y + 1), (x, y - 1)})
            remaining -= neighbors
        sizes.append(len(area))
    return [size for size in sizes if size >= MODEL["min_plant_pixels"]]


@furrow.stateless
def detect_plants(context: furrow.Context, message: furrow.Message) -> None:
    header, _, pixels = message.payload.partition(b"\n")
    tile = json.loads(header)
    sizes = measure_plants(pixels, tile["width"])
    canopy_square_meters = MODEL["frame_square_meters"] * sum(sizes) / max(1, tile["width"] * tile["height"])
    detection = {
        "vehicle": context.node,
        "frame": tile["name"],
        "plant_count": len(sizes),
        "yield_g": round(MODEL["grams_per_square_meter"] * canopy_square_meters),
        "error": tile.get("error"),
    }
    # The vehicle's positions have this topic as their key, and the join matches within a key.
    context.emit(f"fleet/{context.node}/position", json.dumps(detection))


if __name__ == "__main__":
    detect_plants.run()
