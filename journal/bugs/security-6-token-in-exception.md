# SECURITY-6: a Python exception quoted the token

**Found by** an independent model tester of access control.

**Symptom.** A token with a final line feed raised `ValueError: Invalid header value`, with the whole token.

**Cause.** The token went into the header unchecked.

**Fix.** White space is removed, as in Go. Another invalid character is refused without quoting the token.

**Cost.** None.

**Test.** `test_token_is_trimmed_and_never_quoted`.
