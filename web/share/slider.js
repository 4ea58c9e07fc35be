/**
 * Reports a range input's changes, except those of a touch that turns out to scroll the page. A
 * browser moves the thumb before it knows that, and then cancels the pointer.
 * @param {HTMLInputElement} input
 * @param {object} handlers
 * @param {(value: number) => void} handlers.onPreview Called while the thumb moves.
 * @param {(value: number) => void} handlers.onCommit Called when it is released.
 * @param {(value: number) => void} handlers.onCancel Gets the restored value.
 */
export function watchSlider(input, { onPreview, onCommit, onCancel }) {
  let initialValue = input.value;
  let isScrolling = false;
  const restoreValue = () => {
    input.value = initialValue;
    onCancel(input.valueAsNumber);
  };
  input.onpointerdown = () => {
    initialValue = input.value;
    isScrolling = false;
  };
  input.onpointercancel = () => {
    isScrolling = true;
    restoreValue();
  };
  input.oninput = () => (isScrolling ? restoreValue() : onPreview(input.valueAsNumber));
  input.onchange = () => (isScrolling ? restoreValue() : onCommit(input.valueAsNumber));
  input.addEventListener("keydown", () => (isScrolling = false));
  // The touch's "change" event follows these.
  for (const type of ["touchend", "touchcancel"])
    input.addEventListener(type, () => setTimeout(() => (isScrolling = false)));
}
