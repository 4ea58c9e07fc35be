/** @import { MixField, Performance } from "./types.js" */

import { ApiError } from "../console/api.js";
import { getElement } from "../console/dom.js";
import { saveMix } from "./link.js";
import { FIELD_LABELS, renderMixControls } from "./mix_controls.js";
import { MixEdits } from "./mix_edits.js";

const SAVED_STATUS = "Saved. Everyone with a link now hears this mix.";

/** Keeps a singer's unsaved edits, and saves them without replacing another singer's. */
export class MixEditor {
  /** @type {Performance | null} */
  #performance = null;
  #edits = new MixEdits();
  /** Of the mix on which the first edit was made, or of which a refused save has told. */
  #baseEtag = "";
  /** Of this page's last save, until another mix replaces it. */
  #savedEtag = "";
  /** @type {Set<string>} Names the edits that another save has dropped since the last save. */
  #droppedLabels = new Set();
  #isSaving = false;
  #refreshPage;

  /** @param {() => Promise<unknown>} refreshPage Reads the take again, after the call. */
  constructor(refreshPage) {
    this.#refreshPage = refreshPage;
    getElement("#save").onclick = () => this.#saveEdits();
    getElement("#reset").onclick = () => {
      this.#changeEdits(() => this.#edits.resetValues());
      this.#showControls();
    };
    this.#showStatus("Everyone with a link hears the saved mix.");
  }

  /** @param {Performance | null} performance */
  showPerformance(performance) {
    this.#performance = performance?.link.member_id === undefined ? null : performance;
    getElement("#editor").hidden = !this.#performance;
    const fields = performance ? this.#edits.rebaseEdits(performance.link.saved_mix.mix) : [];
    for (const label of fields.flatMap((field) => this.#describeField(field)))
      this.#droppedLabels.add(label);
    this.#showControls();
    if (this.#isSaving) return;
    this.#showOtherSave(fields.length > 0);
    getElement("#save").toggleAttribute("disabled", this.#edits.isEmpty);
  }

  /**
   * Returns nothing for an erased singer.
   * @param {MixField} field
   */
  #describeField({ memberId, name }) {
    const label = Reflect.get(FIELD_LABELS, name);
    if (memberId === undefined) return [label];
    return (this.#performance?.take.description.participants ?? [])
      .filter((singer) => singer.member_id === memberId)
      .map((singer) => `${label} of ${singer.name}`);
  }

  #getEtag() {
    return this.#performance?.link.saved_mix.etag ?? "";
  }

  /** @param {boolean} hasConflict */
  #showOtherSave(hasConflict) {
    const isReplaced = this.#performance && this.#savedEtag && this.#savedEtag !== this.#getEtag();
    if (isReplaced) this.#savedEtag = "";
    if (hasConflict) {
      const labels = [...this.#droppedLabels].join(", ");
      this.#showStatus(
        "Someone else has just saved." +
          (labels && ` Their setting is kept instead of yours for: ${labels}.`) +
          (this.#edits.isEmpty ? "" : " Save again to add your changes."),
      );
    } else if (isReplaced && this.#edits.isEmpty) {
      this.#showStatus("The mix has been changed since you saved. The controls show the new one.");
    }
  }

  #showControls() {
    const performance = this.#performance;
    /** @type {(field: MixField, value: unknown) => void} */
    const onEdit = (field, value) => this.#changeEdits(() => this.#edits.setValue(field, value));
    getElement("#controls").replaceChildren(
      ...(performance ? renderMixControls(performance, this.#buildMix(performance), onEdit) : []),
    );
  }

  /** @param {string} text */
  #showStatus(text) {
    getElement("#editor-status").textContent = text;
    getElement("#save").toggleAttribute("disabled", this.#isSaving || this.#edits.isEmpty);
    for (const selector of ["#controls", "#reset"]) getElement(selector).inert = this.#isSaving;
  }

  /** @param {() => void} applyChange */
  #changeEdits(applyChange) {
    if (this.#edits.isEmpty) {
      this.#baseEtag = this.#getEtag();
      this.#droppedLabels.clear();
    }
    applyChange();
    if (!this.#edits.isEmpty) this.#showStatus("Save to hear your changes.");
  }

  /** @param {Performance} performance */
  #buildMix({ take }) {
    const mix = this.#edits.buildMix();
    const memberIds = take.description.participants.map((singer) => singer.member_id);
    mix.singers = mix.singers.filter((singer) => memberIds.includes(singer.member_id));
    return mix;
  }

  async #saveEdits() {
    if (!this.#performance) return;
    const mix = this.#buildMix(this.#performance);
    if ((mix.trim_start_ms ?? 0) >= (mix.trim_end_ms ?? Infinity))
      return this.#showStatus("Not saved: the start must be before the end.");
    this.#isSaving = true;
    this.#showStatus("Saving…");
    let status = SAVED_STATUS;
    let isUnknown = false;
    let hasConflict = this.#baseEtag !== this.#getEtag();
    try {
      if (!hasConflict) {
        this.#droppedLabels.clear();
        this.#savedEtag = (await saveMix(mix, this.#baseEtag)).etag;
        this.#edits.clearEdits();
      }
    } catch (error) {
      hasConflict = error instanceof ApiError && error.status === 412;
      isUnknown = error instanceof ApiError && [0, 504].includes(error.status);
      status = `Not saved: ${/** @type {Error} */ (error).message}.`;
    }
    const isRefreshed = await this.#refreshPage();
    this.#isSaving = false;
    hasConflict ||= this.#droppedLabels.size > 0;
    if (hasConflict) this.#baseEtag = this.#getEtag();
    if (isUnknown)
      status = this.#edits.isEmpty ? SAVED_STATUS : "The save was not confirmed. Try again.";
    this.#showStatus(status);
    if (isRefreshed || hasConflict) this.#showOtherSave(hasConflict);
  }
}
