/** @import { FrameRun, Mix, MixField, Performance, Singer, SingerMix } from "./types.js" */

import { createElement } from "../console/dom.js";
import { FRAMES_PER_SECOND, formatTime } from "../console/format.js";
import { getSingerMix } from "./mix_edits.js";
import { watchSlider } from "./slider.js";

const FRAME_MS = 1000 / FRAMES_PER_SECOND;
const SILENT_GAIN_DB = -120;
const MAX_GAIN_DB = 40;
/** Relative to the automatic gain. The lowest position is silence. */
const VOLUME_RANGE = { min: -21, max: 12, step: 1 };

export const FIELD_LABELS = {
  gain_db: "Volume",
  pan: "Pan",
  offset_ms: "Delay",
  passes: "Pass",
  backing_gain_db: "Volume of the music",
  trim_start_ms: "Start",
  trim_end_ms: "End",
  fade_in_ms: "Fade in",
  fade_out_ms: "Fade out",
};

/** @typedef {(field: MixField, value: unknown) => void} EditHandler */

/** @type {(value: number, unit: string) => string} */
const formatSigned = (value, unit) => `${value > 0 ? "+" : ""}${value} ${unit}`;

/**
 * @param {string} label
 * @param {string} ownerName Of the track, or empty.
 * @param {{min: number, max: number, step: number, value: number}} range
 * @param {(value: number) => string} formatValue
 * @param {(value: number) => void} onInput
 */
function renderSlider(label, ownerName, range, formatValue, onInput) {
  const name = ownerName ? `${label} of ${ownerName}` : label;
  const input = /** @type {HTMLInputElement} */ (
    createElement("input", { type: "range", "aria-label": name, ...range })
  );
  const output = createElement("span", { class: "value" });
  /** @param {number} value */
  const showValue = (value) =>
    input.setAttribute("aria-valuetext", (output.textContent = formatValue(value)));
  // The API allows values beyond the slider's.
  let committedValue = range.value;
  showValue(committedValue);
  watchSlider(input, {
    onPreview: showValue,
    onCommit: (value) => onInput((committedValue = value)),
    onCancel: () => showValue(committedValue),
  });
  return createElement("label", {}, createElement("span", {}, label), input, output);
}

/**
 * @param {string} ownerName
 * @param {number | undefined} gainDb
 * @param {number} automaticGainDb
 * @param {(gainDb: number | undefined) => void} onInput
 */
function renderVolume(ownerName, gainDb, automaticGainDb, onInput) {
  const { min } = VOLUME_RANGE;
  const offsetDb = Math.max(min + 1, Math.round((gainDb ?? automaticGainDb) - automaticGainDb));
  return renderSlider(
    FIELD_LABELS.gain_db,
    ownerName,
    { ...VOLUME_RANGE, value: gainDb === SILENT_GAIN_DB ? min : offsetDb },
    (value) => (value === min ? "Off" : formatSigned(value, "dB")),
    (value) => {
      const sumDb = Math.max(SILENT_GAIN_DB, Math.min(MAX_GAIN_DB, automaticGainDb + value));
      onInput(value === 0 ? undefined : value === min ? SILENT_GAIN_DB : sumDb);
    },
  );
}

/**
 * Returns nothing unless the singer has sung some position more than once.
 * @param {string} ownerName
 * @param {FrameRun[]} ranges
 * @param {SingerMix["passes"]} choices
 * @param {(choices: SingerMix["passes"]) => void} onInput
 */
function renderPassChoice(ownerName, ranges, choices, onInput) {
  /** @type {Map<number, {startMs: number, endMs: number}>} */
  const spans = new Map();
  for (const { segment, first_frame_index: firstIndex, frame_count: frameCount } of ranges) {
    const startMs = spans.get(segment)?.startMs ?? firstIndex * FRAME_MS;
    spans.set(segment, { startMs, endMs: (firstIndex + frameCount) * FRAME_MS });
  }
  const passes = [...spans].filter(([, span]) =>
    [...spans.values()].some(
      (other) => other !== span && other.startMs < span.endMs && span.startMs < other.endMs,
    ),
  );
  if (passes.length === 0) return [];
  const options = [
    { text: "Automatic", choices: /** @type {SingerMix["passes"]} */ ([]) },
    ...passes.map(([segment, { startMs, endMs }], index) => ({
      text: `Pass ${index + 1}, ${formatTime(startMs)} to ${formatTime(endMs)}`,
      choices: [{ segment }],
    })),
  ];
  const findSelected = () =>
    options.findIndex((option) => JSON.stringify(option.choices) === JSON.stringify(choices));
  if (findSelected() < 0) options.push({ text: "As saved", choices });
  const select = /** @type {HTMLSelectElement} */ (
    createElement("select", { "aria-label": `Pass of ${ownerName}` })
  );
  select.append(...options.map(({ text }) => createElement("option", {}, text)));
  select.selectedIndex = findSelected();
  select.onchange = () => onInput(options[select.selectedIndex].choices);
  return [createElement("label", {}, createElement("span", {}, FIELD_LABELS.passes), select)];
}

/**
 * @param {string} name
 * @param {Element[]} controls
 */
function renderGroup(name, ...controls) {
  return createElement("fieldset", {}, createElement("legend", { dir: "auto" }, name), ...controls);
}

/**
 * @param {Singer} singer
 * @param {Performance} performance
 * @param {Mix} mix
 * @param {EditHandler} onEdit
 */
function renderSingerControls({ member_id: memberId, name }, performance, mix, onEdit) {
  const { link, take, rendition } = performance;
  const automatic = getSingerMix(rendition.automatic_mix, memberId);
  const settings = getSingerMix(mix, memberId);
  const ranges = take.stems.find((stem) => stem.member_id === memberId)?.ranges ?? [];
  /** @type {(field: keyof SingerMix) => (value: unknown) => void} */
  const editField = (field) => (value) => onEdit({ memberId, name: field }, value);
  /** @param {number} pan */
  const formatPan = (pan) =>
    pan === 0 ? "Center" : `${pan < 0 ? "L" : "R"} ${Math.round(100 * Math.abs(pan))}%`;
  return renderGroup(
    memberId === link.member_id ? `${name} (you)` : name,
    renderVolume(name, settings.gain_db, automatic.gain_db ?? 0, editField("gain_db")),
    renderSlider(
      FIELD_LABELS.pan,
      name,
      { min: -1, max: 1, step: 0.05, value: settings.pan ?? automatic.pan ?? 0 },
      formatPan,
      editField("pan"),
    ),
    renderSlider(
      FIELD_LABELS.offset_ms,
      name,
      { min: -400, max: 400, step: 10, value: settings.offset_ms ?? automatic.offset_ms ?? 0 },
      (value) => formatSigned(value, "ms"),
      editField("offset_ms"),
    ),
    ...renderPassChoice(name, ranges, settings.passes, editField("passes")),
  );
}

/**
 * Returns controls that show `mix`, in which an absent field is automatic.
 * @param {Performance} performance
 * @param {Mix} mix
 * @param {EditHandler} onEdit
 */
export function renderMixControls(performance, mix, onEdit) {
  const { take, rendition } = performance;
  const automatic = rendition.automatic_mix;
  /** @type {(field: keyof Mix) => (value: unknown) => void} */
  const editField = (field) => (value) => onEdit({ name: field }, value);
  /**
   * @param {"trim_start_ms" | "trim_end_ms" | "fade_in_ms" | "fade_out_ms"} field
   * @param {number} max
   * @param {(valueMs: number) => string} formatValue
   */
  const renderTime = (field, max, formatValue) => {
    const value = mix[field] ?? automatic[field] ?? 0;
    return renderSlider(
      FIELD_LABELS[field],
      "",
      { min: 0, max, step: 100, value },
      formatValue,
      editField(field),
    );
  };
  /** @param {number} valueMs */
  const formatSeconds = (valueMs) => `${(valueMs / 1000).toFixed(1)} s`;
  const backingVolume = renderVolume(
    "the music",
    mix.backing_gain_db,
    automatic.backing_gain_db ?? 0,
    editField("backing_gain_db"),
  );
  return [
    ...take.description.participants.map((singer) =>
      renderSingerControls(singer, performance, mix, onEdit),
    ),
    ...(rendition.has_backing ? [renderGroup("Music", backingVolume)] : []),
    renderGroup(
      "Whole song",
      renderTime("trim_start_ms", take.frame_count * FRAME_MS, formatTime),
      renderTime("trim_end_ms", take.frame_count * FRAME_MS, formatTime),
      renderTime("fade_in_ms", 10_000, formatSeconds),
      renderTime("fade_out_ms", 10_000, formatSeconds),
    ),
  ];
}
