import tempfile
import unittest
from pathlib import Path

from furrow._config_file import read_config_file


def parse_text(text):
    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).write_bytes(text.encode())
        return read_config_file(Path(file.name))


class ConfigFileTest(unittest.TestCase):
    def test_edited_file_gives_the_same_values(self):
        expected = {"addresses": ["a:1", "[::1]:2"], "token": ["t"], "authority": ["-----BEGIN X-----", "QQ=="]}
        authority = "authority: |\n  -----BEGIN X-----\n  QQ==\n"
        for text in (
            "addresses:\n    - a:1\n    - '[::1]:2'\ntoken: t\n",
            '\ufeff---\r\n# field\r\naddresses: [a:1, "[::1]:2"]  # masts\r\n\r\ntoken: "t"\r\n',
        ):
            self.assertEqual(expected, parse_text(text + authority))

    def test_mistake_names_its_cause(self):
        self.assertRaisesRegex(ValueError, "line 2", parse_text, "token: t\naddress: a:1\n")
        self.assertRaisesRegex(ValueError, "key addresses", parse_text, "token: t\n")
