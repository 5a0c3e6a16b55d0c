# A negated set in a directory pattern selected the excluded files

- **Found by:** an independent model tester of per-node stages.
- **Symptom:** `[!_]*.jpg` took, and with `delete: true` deleted, only the unfinished files that start with `_`. `*.{jpg,png}` and `[[:digit:]]*` were valid, and matched nothing.
- **Cause:** the manual promises shell patterns, and `path.Match` negates only with `^`.
- **Fix:** `[!` negates. Braces and character classes are refused at validation.
- **Test:** `TestDirectorySourceNegatesASetAsAShellDoes`.
