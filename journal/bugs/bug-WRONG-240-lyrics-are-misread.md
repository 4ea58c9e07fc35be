# WRONG-240: lyrics are misread silently

**Found by.** A tester, from the reports of other systems' users.

**Symptom.** A line after a byte order mark or a no-break space moved by 20 s, and `[bg:]` lines vanished.

**Cause.** Any line whose time was not recognized continued the previous one, and any unknown tag was dropped.

**Fix.** Unicode's spaces and invisible characters are skipped, full-width brackets and digits are read, and joined files are split. A line that still has a time that is not used as one is refused with its number, as are two different offsets. Tags with words are kept.

**Cost.** A few files that were accepted and misread are now refused.

**Tests.** `LyricsTest.FindsATimeBehindInvisibleCharactersAndInJoinedFiles`, `KeepsBackgroundVocalsWithoutTheirMarker` and `NamesTheCauseOfARefusal`.
