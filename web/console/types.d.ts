// The fields that the pages read from the bodies in src/protocol/api/api.proto.

interface MixerLoad {
  seat_capacity: number;
  reserved_seats: number;
  room_count: number;
  standby_room_count: number;
  takeover_count: number;
  refusal_reason: string;
}

interface ClusterNode {
  id: string;
  role: string;
  state: string;
  rack: string;
  address: string;
  load?: MixerLoad | null;
  usage?: StoreUsage | null;
}

interface StoreUsage {
  free_bytes: number;
  capacity_bytes: number;
  incomplete_take_count: number;
}

interface ClusterStatus {
  nodes: ClusterNode[];
  seat_capacity: number;
  reserved_seats: number;
  room_count?: number;
  member_count: number;
  takeover_count?: number;
  unreachable_room_count?: number;
  incarnation?: number;
  required_action?: string;
  refusal_reason: string;
  is_stale: boolean;
}

interface LinkCounts {
  mixed_frames: number;
  concealed_frames: number;
  late_frames: number;
  playout_concealed_frames: number;
}

interface LinkReport extends LinkCounts {
  round_trip_us: number;
  uplink_delay_us: number;
  playout_delay_us: number;
  drift_ppm: number;
  longest_gap_ms: number;
  is_partial: boolean;
  frame_count?: number | null;
}

interface RoomMember {
  id: number;
  user_id: string;
  name: string;
  role: string;
  is_muted: boolean;
  is_connected?: boolean | null;
  link?: LinkReport | null;
}

interface Room {
  room_id: string;
  settings: { seat_count: number; preset: string };
  primary: string;
  standbys: string[];
  playback: string;
  song?: { id: string; frame_count: number } | null;
  take_id?: string | null;
  is_closed: boolean;
  is_reachable: boolean;
  members: RoomMember[];
  frame_index?: number | null;
  deadline_us?: number | null;
}

interface TakeSummary {
  take_id: string;
  state: string;
  started_unix_ms: number;
  song?: { id: string } | null;
  frame_count: number;
  singers: { name: string }[];
}

interface FrameRun {
  first_frame_index: number;
  frame_count: number;
}

interface Stem {
  member_id: number;
  frame_count: number;
  holes: FrameRun[];
  missing_ranges: FrameRun[];
  unverified_timing_from?: object | null;
}

interface Participant {
  member_id: number;
  user_id: string;
  name: string;
  is_complete: boolean;
  link?: LinkReport | null;
}

interface ListenerLink {
  member_id: number;
  frame_count: number;
  link: LinkReport;
}

interface Take {
  take_id: string;
  revision: number;
  is_complete: boolean;
  stems: Stem[];
  state: string;
  frame_count: number;
  manifest_revision: number;
  description: {
    room_id: string;
    is_interrupted: boolean;
    song?: { id: string } | null;
    started_unix_ms: number;
    participants: Participant[];
    listeners?: ListenerLink[];
  };
}

type Child = Node | string;
type Severity = "good" | "warning" | "bad" | "muted";

/** Fetches the current state and returns its markup. The console calls it once a second. */
type View = () => Promise<Child[]>;
