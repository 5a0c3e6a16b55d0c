# OTHER-18: `publish --timeout` was ignored while its input was open

**Found by** an independent model tester of the clients.

**Symptom.** Without any acknowledgement, `--timeout 3s` had not ended the command after 15 s.

**Cause.** The timeout applied only within `Publish` and the final `Flush`.

**Fix.** The command waits for its pending messages in the background, with the same rule.

**Cost.** A command that gets no first acknowledgement now fails after the default timeout, as the manual says.

**Test.** "publish times out while its input is open" in `TestClients`.
