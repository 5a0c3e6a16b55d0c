# SECURITY-2: credentials with another file extension were uploaded

**Found by** an independent model tester of access control and extreme input.

**Symptom.** `authority.pem.bak` and `client.yaml~` were unpacked on the nodes.

**Cause.** Only the CLI checked, and only files named `.pem`, `.yaml` or `.yml`.

**Fix.** `PackArtifact` and `UploadArtifact` check the content of every file of up to 256 KiB. Each run of PEM blocks is parsed by itself,
because another model tester found that `cat *.pem` passed.

**Rejected and failed attempts.** The check is not in `archive.Validate`, because that also runs on stored artifacts, which must
keep working.

**Cost.** An upload decompresses its archive once more.

**Test.** `TestArtifactWithRenamedCredentialsIsRefused`, `TestConcatenatedCredentialsAreFound`.
