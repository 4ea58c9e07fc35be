# MISS-319: a guest's name could be blank, or have a control character outside ASCII

**Found by.** Independent tester, clients

**Symptom.** Names with U+009B, or of only U+00A0, U+3000 or U+200B, were accepted. So were such song titles.

**Cause.** `check_display_text` tested bytes.

**Fix.** It decodes code points, refuses controls and line separators, and requires one character that is neither a space nor default-ignorable.

**Cost.** None.

**Tests.** `tests/python/invitation_checks.py`
