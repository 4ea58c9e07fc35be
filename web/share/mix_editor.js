/** @import { Mix, Performance } from "./types.js" */

import { ApiError } from "../console/api.js";
import { getElement } from "../console/dom.js";
import { saveMix } from "./link.js";
import { renderMixControls } from "./mix_controls.js";

/** Keeps a singer's unsaved edits, which outlast another singer's save, and saves them. */
export class MixEditor {
  /** @type {Performance | null} */
  #performance = null;
  /** @type {Map<string, (mix: Mix) => void>} */
  #edits = new Map();
  /** Of the mix on which the first edit was made. */
  #baseEtag = "";
  #refreshPage;

  /** @param {() => Promise<unknown>} refreshPage Reads the take again, after the call. */
  constructor(refreshPage) {
    this.#refreshPage = refreshPage;
    getElement("#save").onclick = () => this.#saveEdits();
    getElement("#reset").onclick = () => {
      this.#addEdit("reset", (mix) => {
        for (const field of Object.keys(mix)) Reflect.deleteProperty(mix, field);
        mix.singers = [];
      });
      this.#showControls();
    };
    this.#showStatus("Everyone with a link hears the saved mix.");
  }

  /** @param {Performance | null} performance */
  showPerformance(performance) {
    this.#performance = performance?.link.member_id === undefined ? null : performance;
    getElement("#editor").hidden = !this.#performance;
    this.#showControls();
  }

  #showControls() {
    const performance = this.#performance;
    const onEdit = this.#addEdit.bind(this);
    getElement("#controls").replaceChildren(
      ...(performance ? renderMixControls(performance, this.#buildMix(performance), onEdit) : []),
    );
  }

  /** @param {string} text */
  #showStatus(text, isSaving = false) {
    getElement("#editor-status").textContent = text;
    getElement("#save").toggleAttribute("disabled", isSaving || this.#edits.size === 0);
    for (const selector of ["#controls", "#reset"]) getElement(selector).inert = isSaving;
  }

  /**
   * @param {string} key
   * @param {(mix: Mix) => void} applyEdit
   */
  #addEdit(key, applyEdit) {
    if (this.#edits.size === 0) this.#baseEtag = this.#performance?.link.saved_mix.etag ?? "";
    // Edits apply in order, and a reset can lie between two of one key.
    this.#edits.delete(key);
    this.#edits.set(key, applyEdit);
    this.#showStatus("Save to hear your changes.");
  }

  /** @param {Performance} performance */
  #buildMix({ link, take }) {
    const mix = structuredClone(link.saved_mix.mix);
    for (const applyEdit of this.#edits.values()) applyEdit(mix);
    const memberIds = take.description.participants.map((singer) => singer.member_id);
    mix.singers = mix.singers.filter((singer) => memberIds.includes(singer.member_id));
    return mix;
  }

  async #saveEdits() {
    if (!this.#performance) return;
    const mix = this.#buildMix(this.#performance);
    if ((mix.trim_start_ms ?? 0) >= (mix.trim_end_ms ?? Infinity))
      return this.#showStatus("Not saved: the start must be before the end.");
    this.#showStatus("Saving…", true);
    let status = "Saved. Everyone with a link now hears this mix.";
    let hasConflict = false;
    try {
      await saveMix(mix, this.#baseEtag);
      this.#edits.clear();
    } catch (error) {
      hasConflict = error instanceof ApiError && error.status === 412;
      const isUnknown = error instanceof ApiError && [0, 504].includes(error.status);
      status = `Not saved: ${/** @type {Error} */ (error).message}.`;
      if (isUnknown) status = "The save was not confirmed. Try again.";
      if (hasConflict) status = "Someone else has just saved. Save again to add your changes.";
    }
    await this.#refreshPage();
    if (hasConflict) this.#baseEtag = this.#performance?.link.saved_mix.etag ?? "";
    this.#showStatus(status);
  }
}
