# SECURITY-2: credentials with another file extension were uploaded

**Found by** an independent model tester of access control and extreme input.

**Symptom.** `authority.pem.bak` and `client.yaml~` were unpacked on the nodes.

**Cause.** Only the CLI checked, and only files named `.pem`, `.yaml` or `.yml`.

**Fix.** `PackArtifact` and `UploadArtifact` check the content of every file of up to 256 KiB. Each run of PEM blocks is parsed by itself,
because another model tester found that `cat *.pem` passed.

**Rejected and failed attempts.** The check is not in `archive.Validate`, because that also runs on stored artifacts, which must
keep working.

**Cost.** An upload decompresses its archive once more.

**Tokens in other files.** A model tester noted that only a YAML field `token` was recognized, and not `TOKEN=…` in a script. Now any token with
a signature is. A task that needs one must read it from a file on its node.

**Test.** `TestTokenIsFoundInAnyKindOfFile`, `TestArtifactWithRenamedCredentialsIsRefused`, `TestConcatenatedCredentialsAreFound`.
