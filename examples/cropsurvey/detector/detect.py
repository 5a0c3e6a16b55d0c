"""The detect stage in Python. It finds the same plants as detect.go."""

import json
from collections.abc import Iterator

import furrow

# A pixel is vegetation if its index (2G - R - B) / (R + G + B) exceeds this.
EXCESS_GREEN_PERCENT = 15
MIN_PLANT_PIXELS = 6
TILE_MILLIMETERS = 2000
# The next stage keeps the plots of all tiles under this key.
FIELD_KEY = "field"

Point = tuple[int, int]


def find_vegetation(pixels: bytes, width: int) -> set[Point]:
    return {
        (index % width, index // width)
        for index, (red, green, blue) in enumerate(zip(pixels[0::3], pixels[1::3], pixels[2::3], strict=True))
        if 100 * (2 * green - red - blue) > EXCESS_GREEN_PERCENT * (red + green + blue)
    }


def remove_components(points: set[Point]) -> Iterator[list[Point]]:
    """Split points into 4-connected components."""
    while points:
        component = [points.pop()]
        for x, y in component:
            neighbors = points & {(x + 1, y), (x - 1, y), (x, y + 1), (x, y - 1)}
            points -= neighbors
            component += neighbors
        yield component


@furrow.stateless
def detect_plants(context: furrow.Context, message: furrow.Message) -> None:
    header, _, pixels = message.payload.partition(b"\n")
    tile = json.loads(header)
    width, height, side = tile["width"], tile["height"], TILE_MILLIMETERS
    plants = [
        {
            "east_mm": side * tile["column"] + side * sum(x for x, _ in component) // (len(component) * width),
            "south_mm": side * tile["row"] + side * sum(y for _, y in component) // (len(component) * height),
            "canopy_mm2": side * side * len(component) // (width * height),
        }
        for component in remove_components(find_vegetation(pixels, width))
        if len(component) >= MIN_PLANT_PIXELS
    ]
    context.emit(FIELD_KEY, json.dumps({"name": tile["name"], "error": tile.get("error", ""), "plants": plants}))


if __name__ == "__main__":
    detect_plants.run()
