# A task that was rebuilt before the upgrade stopped as diverged

- **Found by:** an independent model tester of connectors.
- **Symptom:** a Go task with a `time.Time` in its state ran on `005bf5f` with the new SDK, and was `replay_diverged` after the upgrade.
- **Cause:** it sent the old node the new checksum. The new node then requested the old one for those steps.
- **Fix:** both SDKs send the old checksum when they have selected protocol version 2.
- **Cost:** none.
- **Test:** `TestGoTaskSendsTheChecksumOfTheSelectedVersion`.
