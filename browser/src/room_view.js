// Converts the API's JSON form of a room into the package's types.
/** @import { Message } from "./internal.js" */
/** @import { Room, RoomCommand } from "./types.js" */

export const FRAME_MS = 20;
/** The other kinds are the mixers' own bookkeeping. */
const PUBLIC_COMMAND_KINDS = new Set([
  ...["play", "pause", "seek", "stop", "join", "leave", "remove", "close"],
  ...["set_song", "set_ready", "set_muted", "set_gain"],
]);

/**
 * @param {Message} state
 * @param {string} ownUserId
 * @returns {Room}
 */
export function decodeRoom(state, ownUserId) {
  const { song } = state;
  return {
    roomId: state.room_id,
    sequence: state.sequence,
    playback: state.playback,
    takeId: state.take_number === 0 ? null : `${state.room_id}-${state.take_number}`,
    resumePositionMs: state.resume_frame_index * FRAME_MS,
    song: song?.id
      ? { id: song.id, trackHash: song.track_hash, durationMs: song.frame_count * FRAME_MS }
      : null,
    members: state.members.map((/** @type {Message} */ member) => ({
      userId: member.user_id,
      name: member.name,
      role: member.role,
      isSelf: member.user_id === ownUserId,
      isMuted: member.is_muted,
      isReady: member.is_ready,
      gainDb: member.gain_db,
    })),
  };
}

/**
 * @param {Message} event
 * @param {Room} room
 * @returns {RoomCommand | null}
 */
export function decodeCommand({ sequence, command, member, is_capture_position_unknown }, room) {
  if (!PUBLIC_COMMAND_KINDS.has(command.kind)) return null;
  return {
    sequence,
    kind: command.kind,
    userId: (member ?? command).user_id || null,
    isCapturePositionUnknown: Boolean(is_capture_position_unknown),
    room,
  };
}
