"""Joins the detection of each frame with its position, whichever arrives first. The key names the vehicle."""

import json
import math

import furrow


@furrow.keyed(object)
def join_frame(context: furrow.Context, frames: furrow.KeyedState[object], message: furrow.Message) -> None:
    fields = json.loads(message.payload)
    name = fields["frame"]
    if message.stage == "positions":
        fields = {"east_m": float(fields["east_m"]), "north_m": float(fields["north_m"])}
        if not all(map(math.isfinite, fields.values())):
            raise ValueError(f"the position {fields} is not finite")
    row = frames.pop(name, {}) | fields
    if "east_m" in row and "plant_count" in row:
        context.emit("field", json.dumps(row))
    else:
        frames[name] = row


if __name__ == "__main__":
    join_frame.run()
