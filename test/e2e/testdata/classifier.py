"""A convolutional network with seeded weights.

Arguments: SIDE BATCH_SIZE WIDTH, and SECONDS to time it without a node.
"""

import os
import sys
import time

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

import furrow

SIDE, BATCH_SIZE, WIDTH = map(int, sys.argv[1:4])
generator = np.random.default_rng(1)
PATCH_WEIGHTS = generator.standard_normal((8 * 8 * 3, 64), np.float32) / 14
HIDDEN_WEIGHTS = generator.standard_normal(((SIDE // 8) ** 2 * 64, WIDTH), np.float32) / SIDE
CLASS_WEIGHTS = generator.standard_normal((WIDTH, 10), np.float32)


@furrow.stateless
def emit_class(context, message):
    context.emit(message.key, str(context.batch_result))


@emit_class.on_batch(max_size=BATCH_SIZE, max_wait_seconds=0.05)
def classify(messages):
    pixels = np.stack([np.frombuffer(message.payload, np.uint8) for message in messages]).astype(np.float32) / 255
    patches = pixels.reshape(-1, SIDE // 8, 8, SIDE // 8, 24).swapaxes(2, 3).reshape(-1, 192)
    features = np.maximum(patches @ PATCH_WEIGHTS, 0).reshape(len(messages), -1)
    return (np.maximum(features @ HIDDEN_WEIGHTS, 0) @ CLASS_WEIGHTS).argmax(axis=1)


if len(sys.argv) == 4:
    emit_class.run()
batch = [furrow.Message(payload=os.urandom(SIDE * SIDE * 3)) for _ in range(BATCH_SIZE)]
start_time, message_count = time.monotonic(), 0
while time.monotonic() - start_time < float(sys.argv[4]):
    message_count += len(classify(batch))
print(message_count / (time.monotonic() - start_time))
