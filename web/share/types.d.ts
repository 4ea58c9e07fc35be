// The parts of the HTTP API's bodies that the page reads. docs/openapi.yaml has them all.

export interface SingerMix {
  member_id: number;
  gain_db?: number;
  pan?: number;
  offset_ms?: number;
  passes: { segment: number; start_ms?: number; end_ms?: number }[];
}

export interface Mix {
  backing_gain_db?: number;
  singers: SingerMix[];
  trim_start_ms?: number;
  trim_end_ms?: number;
  fade_in_ms?: number;
  fade_out_ms?: number;
}

/** A field of a Mix, or with `memberId`, of that singer's SingerMix. */
export interface MixField {
  memberId?: number;
  name: string;
}

export interface LinkDescription {
  is_limited_to_mix: boolean;
  expires_unix_ms?: number;
  member_id?: number;
  manifest_revision: number;
  saved_mix: { mix: Mix; etag: string };
}

export interface Rendition {
  mix: Mix;
  automatic_mix: Mix;
  duration_ms: number;
  has_backing: boolean;
  version: string;
}

export interface Singer {
  member_id: number;
  name: string;
}

export interface FrameRun {
  segment: number;
  first_frame_index: number;
  frame_count: number;
}

export interface Take {
  frame_count: number;
  revision: number;
  manifest_revision: number;
  description: { song?: { id: string }; started_unix_ms: number; participants: Singer[] };
  stems: { member_id: number; ranges: FrameRun[] }[];
}

/** All that the page shows of one version of the take, except its song. */
export interface Performance {
  link: LinkDescription;
  take: Take;
  rendition: Rendition;
}
