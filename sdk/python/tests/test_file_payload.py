import tempfile
import unittest
from pathlib import Path

from furrow._messages import encode_message
from furrow.client import FurrowError


class FilePayloadTest(unittest.TestCase):
    def test_changed_file_is_named(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            path, content = Path(directory, "image.tiff"), bytes(range(256)) * 8192
            path.write_bytes(content)
            payload = encode_message("", path).payload
            self.assertEqual((len(content), content[1000:3000]), (len(payload), payload[1000:3000]))
            path.write_bytes(content[:-1])
            with self.assertRaisesRegex(FurrowError, "image.tiff has changed.*open the producer or the spool again"):
                payload[1000:3000]
