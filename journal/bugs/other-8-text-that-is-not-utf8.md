# OTHER-8: one string that was not UTF-8 broke commands on every node

**Found by** an independent model tester of extreme input, with a Latin-1 label and a `!!binary` config key.

**Cause.** The control plane's encoder accepts any bytes in a string, and that of the API refuses them.

**Fix.** An agent does not start with such a zone, label or address, and such a definition is `INVALID_SPEC`. The API replaces the
bytes in what earlier releases have stored.

**Tests.** `TestAttributesThatAreNotUTF8AreRefused`, `TestTextThatIsNotUTF8IsRefused`, `TestStoredTextThatIsNotUTF8CanBeListed`.
