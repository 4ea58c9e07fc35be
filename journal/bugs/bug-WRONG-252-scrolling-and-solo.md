# WRONG-252: scrolling changes the mix, and Solo ignores the saved pass

**Found by.** A tester, in Chromium with touch emulation.

**Symptom.** A vertical swipe over the editor moved sliders, and one over the waveform sought. Solo and the stem's download had the pass that the mix rejects.

**Cause.** Chromium moves a slider's thumb before it knows that a touch scrolls, and the page took each `input` event for an edit. The stems' URLs had no `pass`.

**Fix.** `web/share/slider.js` commits a value at `change`, and restores it after `pointercancel`. The stems' URLs carry the saved passes. No real phone was tried.

**Cost.** None.

**Tests.** `checkScrollingOverSliders` and `checkSavedPass` in `tests/browser/share_page_test.js`.
