"""Adds to the detection of each frame the position that its vehicle had. A frame without a recent position has none."""

import json
import math

import furrow


@furrow.stateless
def locate_frame(context: furrow.Context, message: furrow.Message) -> None:
    row = json.loads(message.payload)
    if message.match:
        position = json.loads(message.match.payload)
        row["east_m"], row["north_m"] = float(position["east_m"]), float(position["north_m"])
        if not math.isfinite(row["east_m"] + row["north_m"]):
            raise ValueError(f"the position {position} is not finite")
    context.emit("field", json.dumps(row))


if __name__ == "__main__":
    locate_frame.run()
