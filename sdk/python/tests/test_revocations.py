import tempfile
import unittest
from pathlib import Path

from furrow._revocations import RevocationList

CERTIFICATE = {"issuer": [[("commonName", "authority")]], "subject": [[("commonName", "n1")]]}


class RevocationListTest(unittest.TestCase):
    def test_revocation_is_stored_after_a_damaged_line(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "client.yaml.revoked")
            path.write_bytes(b"\xff\0\0")
            RevocationList(path).add_names(["n1"], CERTIFICATE)
            with self.assertRaisesRegex(ConnectionError, "revoked"):
                RevocationList(path).verify_peer(CERTIFICATE)
