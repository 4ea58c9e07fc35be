# MISS-323: smaller faults of the room page and the console

**Found by.** Independent tester, pages

**Symptom.** A held arrow key on the seek bar got 429, a deleted take was requested every second, a closed room read "Everyone is ready", and several texts and layouts misled.

**Cause.** Each was local to one view.

**Fix.** The room page sends one seek at a time and only the newest, stops asking for the link of a deleted take, says that a room has closed while its takes are saved, tells guests with one name apart, and limits the height of the recordings. The console names the stores as a possible cause of a slow take or user page, says that an unknown room may never have existed, shows a stored song's title, and clips long names in the room list.

**Cost.** A seek within 400 ms of the last one waits.

**Tests.** `tests/browser/room_page_guest_test.js` covers the seeks, and `tests/system/console_test.js` the title. The other changes have no test
