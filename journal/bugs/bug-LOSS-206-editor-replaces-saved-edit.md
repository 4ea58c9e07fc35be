# LOSS-206: the editor wipes another singer's saved edit

**Found by.** A tester, in Chromium.

**Symptom.** A presses Reset all, B saves three changes, and A follows "Save again to add your changes". B's changes are gone, and B's page still says "Saved".

**Cause.** The page kept edits as functions, and replayed them over the newer mix without a comparison.

**Fix.** An edit is the value of one field, and a reset is one edit for each field that the page showed. When a newer mix arrives, an edit of a field that it has changed is dropped, and the page names that control. So a saved value is replaced only by someone who was shown it. A page also says when its saved mix has been changed, and recognizes its own save after a lost response.

**Rejected.** Keeping A's value and asking before the second save leaves A no way to keep B's value, short of a reload.

**Cost.** Where both have moved one control, the second singer must move it again.

**Tests.** `checkConcurrentEdits` in `tests/browser/share_page_test.js`.
