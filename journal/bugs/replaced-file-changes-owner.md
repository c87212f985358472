# `get --output` changed the owner of an existing file

**Found by:** an independent tester (a model), as a lead.

**Symptom:** After root had replaced another user's file, it belonged to root. With mode 0600, that user could no longer read it.

**Cause:** The temporary file that is renamed got the old file's permissions, but not its owner or group. State files use the same code.

**Fix:** It gets both, as far as the process may set them. An unprivileged process cannot give a file to another user, so it still becomes the owner.
Writing in place would avoid that, but would leave a partial file after an error.

**Cost:** One `fstat` for each replacement.

**Test:** `FileTest.ReplacementKeepsOwnerAndGroup`.
