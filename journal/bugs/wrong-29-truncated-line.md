# WRONG-29: after a read error, `publish` stored an incomplete line

**Found by** an independent model tester of the clients.

**Symptom.** `yield_kg=14` was delivered for `yield_kg=1480`, and the advised repetition failed.

**Cause.** `bufio.Scanner` reports the end of its input after any error.

**Fix.** A last line without a line feed counts only after a real end.

**Cost.** None.

**Test.** `TestLineThatAReadErrorTruncatesIsNotPublished`.
