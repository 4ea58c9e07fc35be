# SEC-15: a comment line in api_key_file was a valid key

## Found by

Independent tester, operator's tools.

## Symptom

A coordinator started with a line of `#` and 37 dashes in its key file, and took it for a key. So did a key that was
commented out, with its `#`.

## Cause

Secret files had no comments: every line of 32 or more printable characters was a secret. This applied to metrics tokens
and cluster secrets too.

## Fix

A line that starts with `#` is a comment. A line without a letter or digit, such as a row of `=`, is refused. Errors
name the line.

In `cluster_secret_file`, a `#` line that used to be a valid secret is refused as ambiguous. Ignoring it could silently
change the key of existing room records.

## Cost

A secret that starts with `#` must be rotated before the upgrade.

## Test

`ConfigTest.ACommentOrSeparatorIsNoSecret` and `RealProcessCommandTest.NodesRefuseUnsafeAndMalformedSettings`.

## Attempts and wrong guesses

78 variants of node and client configurations, key files and PEM files were tried, with other line ends, byte order
marks and white space. None was misread. The refused ones were empty, lacked a value, were not TOML, or were PEM with
bare carriage returns.
