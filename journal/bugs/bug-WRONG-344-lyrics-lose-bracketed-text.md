# WRONG-344: lyrics lost a duet's part, and a count-in was refused (fixed)

**Found by.** An independent tester of the fix of WRONG-240, which caused it.

**Symptom.** A row `【合】一起唱` without a time lost `【合】`. `[00:10.00][1,2,3,4] go` got 400.

**Cause.** Full-width brackets had become tags, and unknown tags are ignored. Any digits with separators counted as a mistyped time.

**Fix.** Full-width brackets are a tag only around a time or with a colon. Four numbers between commas are text.

**Left.** `[offset：500]` with a full-width colon, and a time in Arabic-Indic digits, are still not read as such, as in 0.2.0.

**Test.** `LyricsTest.KeepsACountInAndAPartInFullWidthBrackets`.
