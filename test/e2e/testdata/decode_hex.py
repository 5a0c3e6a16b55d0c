"""Emits each payload, decoded from hexadecimal, as both key and payload. Any other payload fails."""

import furrow


@furrow.stateless
def decode_hex(context, message):
    content = bytes.fromhex(message.payload.decode())
    context.emit(content.decode("utf-8", "surrogateescape"), content)


decode_hex.run()
