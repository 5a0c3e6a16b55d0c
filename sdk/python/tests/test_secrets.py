import base64
import os
import unittest
from unittest import mock

from furrow import _secrets


class RedactionTest(unittest.TestCase):
    def test_parts_of_a_value_are_redacted(self) -> None:
        key = "{\nfirst line\nsecond line\n}\n"
        variables = {"FURROW_TASK_SECRETS": "KEY,HEADER", "KEY": key, "HEADER": "Bearer 7c1f0a9e55"}
        with mock.patch.dict(os.environ, variables), mock.patch.object(_secrets, "_FORMS", _secrets._list_forms()):
            self.assertEqual(_secrets.redact_text("{ 2: second line }"), "{ 2: [secret] }")
            self.assertEqual(_secrets.redact_text("token 7c1f0a9e55"), "token [secret]")
            self.assertEqual(_secrets.redact_text(base64.b64encode(key.encode()).decode()), "[secret]")
