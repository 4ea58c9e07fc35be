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

export interface Guest {
  user_id: string;
  ticket: string;
  expires_unix_ms: number;
}

/** The invitation by which the page was opened. */
export interface InvitationLink {
  token: string;
  role: Invitation["role"];
  roomId?: string;
}

/** What this browser remembers of one user id. */
export interface Visit {
  /** In localStorage. */
  key: string;
  roomId?: string;
  /** Of the invitations that issued its tickets. */
  tokens: string[];
  role: Invitation["role"];
  name: string;
  /** The newest ticket. Only an earlier release's visit can lack it. */
  guest?: Guest;
  /** An erasure needs every id. An earlier release's visit can have several. */
  namesByUserId: Record<string, string>;
  takes: {
    takeId: string;
    title: string;
    /** Until there is a link. Only a ticket from before the take's stop gets one. */
    ticket?: string;
    sharePath?: string;
    editPath?: string;
  }[];
  joinUnixMs: number;
  isSelfMuted?: boolean;
  timingOffsetMs?: number;
}

/** A visit of a guest who has joined. */
export interface Attendance {
  link: InvitationLink;
  visit: Visit;
  ticket: string;
}
