# MISS-14: one member's requests got the others' refused

**Found by.** Independent testers, guards and mixers

**Symptom.** One listener's loop of joins got 6 of 10 newcomers refused. One gain slider got the first commands of 2 or
3 of 7 other members refused.

**Cause.** All users without a seat had one share of the rate, and all members one reserve of 4 tokens.

**Fix.** Shares are per user id. Requests within their share fall back to a further bucket, which is large enough for
every seat at once.

**Cost.** A room whose members all use their shares can reach twice the nominal rate of joins, settings and rejections.

**Tests.** `CommandRulesTest.QuietMembersAllSendAtOnceBesideAFlood`,
`tests/repro/privacy/join_flood_starves_newcomer.py`, `tests/repro/mixer/gain_slider_starves_other_members.py`.

**Rejected and remaining.** Playback commands keep a reserve of one, because the segments that are announced at one time
must fit in a timeline of 16.

In seeds 20000547 and 20826169, commands that had timed out in a partition arrived together when it healed, and exceeded the
documented burst. The checker counted each only until its timeout. It now counts one that members applied until then:
`MutatedHistory.TimedOutCommandsExplainALaterRateLimitOnlyIfTheyWereAppliedThen`.
