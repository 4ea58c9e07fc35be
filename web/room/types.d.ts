// The parts of the HTTP API's bodies that the page reads. docs/openapi.yaml has them all.

export interface Invitation {
  invitation_id: number;
  role: "listener" | "singer" | "host";
  token: string;
}

export interface LyricLine {
  start_ms: number;
  text: string;
}

export interface StoredSong {
  id: string;
  track_hash: string;
  frame_count: number;
  title: string;
  track_bytes: number;
  lyrics?: { lines: LyricLine[] };
}

export interface MemberLink {
  user_id: string;
  is_connected?: boolean;
  link?: { round_trip_us: number; mixed_frames: number; concealed_frames: number };
}

/** What this browser remembers of one invitation. */
export interface Visit {
  role: Invitation["role"];
  name: string;
  guest?: { user_id: string; ticket: string; expires_unix_ms: number };
  /** Each new ticket has a new user id, and an erasure needs all of them. */
  namesByUserId: Record<string, string>;
  takes: { takeId: string; title: string; sharePath?: string; editPath?: string }[];
}

/** A visit of a guest who has joined. */
export interface Attendance {
  role: Visit["role"];
  ticket: string;
  takes: Visit["takes"];
  /** Stores a change of `takes`. */
  save: () => void;
}
