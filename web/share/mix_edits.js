/** @import { Mix, MixField, SingerMix } from "./types.js" */

/**
 * Adds the singer to `mix` if it lacks them.
 * @param {Mix} mix
 * @param {number} memberId
 * @returns {SingerMix}
 */
export function getSingerMix(mix, memberId) {
  const singer = mix.singers.find((entry) => entry.member_id === memberId);
  return singer ?? mix.singers[mix.singers.push({ member_id: memberId, passes: [] }) - 1];
}

/**
 * Returns undefined for an automatic value.
 * @param {Mix} mix
 * @param {MixField} field
 * @returns {unknown}
 */
function getValue(mix, { memberId, name }) {
  const owner =
    memberId === undefined ? mix : mix.singers.find((singer) => singer.member_id === memberId);
  return owner && Reflect.get(owner, name);
}

/**
 * The server keeps numbers in single precision, and lists no passes as an empty array.
 * @param {unknown} left
 * @param {unknown} right
 */
function isSameValue(left, right) {
  /** @param {unknown} value */
  const normalizeValue = (value) =>
    typeof value === "number" ? Math.fround(value) : JSON.stringify(value ?? []);
  return normalizeValue(left) === normalizeValue(right);
}

/**
 * @param {Mix} mix
 * @returns {MixField[]}
 */
function listFields(mix) {
  const singerFields = mix.singers.flatMap((singer) =>
    Object.keys(singer).map((name) => ({ memberId: singer.member_id, name })),
  );
  return [...Object.keys(mix).map((name) => ({ name })), ...singerFields].filter(
    ({ name }) => name !== "singers" && name !== "member_id",
  );
}

/**
 * Unsaved changes to single fields of a saved mix. None replaces a saved value that was not the
 * shown one when the change was made.
 */
export class MixEdits {
  /** @type {Mix} */
  #savedMix = { singers: [] };
  /** @type {Map<string, {field: MixField, value: unknown}>} */
  #edits = new Map();

  get isEmpty() {
    return this.#edits.size === 0;
  }

  /**
   * @param {MixField} field
   * @param {unknown} value Undefined makes it automatic.
   */
  setValue(field, value) {
    this.#edits.set(`${field.memberId} ${field.name}`, { field, value });
  }

  resetValues() {
    for (const field of listFields(this.buildMix())) this.setValue(field, undefined);
  }

  clearEdits() {
    this.#edits.clear();
  }

  /**
   * Drops the edits of the fields that `savedMix` has changed. Returns those fields, unless they
   * now have the edit's value.
   * @param {Mix} savedMix
   */
  rebaseEdits(savedMix) {
    const conflictingFields = [];
    for (const [key, { field, value }] of this.#edits) {
      const savedValue = getValue(savedMix, field);
      if (isSameValue(savedValue, getValue(this.#savedMix, field))) continue;
      this.#edits.delete(key);
      if (!isSameValue(savedValue, value)) conflictingFields.push(field);
    }
    this.#savedMix = savedMix;
    return conflictingFields;
  }

  buildMix() {
    const mix = structuredClone(this.#savedMix);
    for (const { field, value } of this.#edits.values()) {
      const owner = field.memberId === undefined ? mix : getSingerMix(mix, field.memberId);
      Reflect.set(owner, field.name, value ?? (field.name === "passes" ? [] : undefined));
    }
    // So that a reset gives the automatic mix itself.
    mix.singers = mix.singers.filter((singer) =>
      Object.entries(singer).some(
        ([name, value]) => name !== "member_id" && !isSameValue(value, undefined),
      ),
    );
    return mix;
  }
}
