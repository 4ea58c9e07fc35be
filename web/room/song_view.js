/** @import { Client, Room } from "../../browser/src/types.js" */
/** @import { SongLoader } from "./song_loader.js" */

import { formatTime } from "../console/format.js";
import { renderLyrics } from "../console/lyrics.js";
import { getInput, setText, setVisible } from "./elements.js";

/**
 * @param {Room} room
 * @param {SongLoader} loader
 */
function describeSongState(room, loader) {
  // The microphone is recorded also while the track is missing.
  const prefix = room.playback === "playing" ? "● Recording · " : "";
  if (loader.state === "unavailable") return `${prefix}This song's music cannot be loaded.`;
  if (loader.state === "loading")
    return `${prefix}Loading the music… ${Math.floor(100 * loader.progress)}%`;
  if (room.playback !== "stopped") return room.playback === "paused" ? "Paused" : "● Recording";
  const isHost = room.members.some((member) => member.isSelf && member.role === "host");
  if (!room.song)
    return isHost ? "Pick a song, or play to sing without music." : "The host picks the song.";
  const count = room.members.filter((member) => !member.isReady).length;
  if (count > 0)
    return `Waiting for ${count === 1 ? "1 person" : `${count} people`} to load the music…`;
  return isHost ? "Everyone is ready." : "Everyone is ready. The host starts the song.";
}

/** The song's title, state, progress and lyrics. */
export class SongView {
  /** Set while a host drags the slider. */
  isSeeking = false;
  /** The client of a closed room runs until its takes are saved. */
  isRoomClosed = false;

  /**
   * @param {Client} client
   * @param {Room} room
   * @param {SongLoader} loader
   */
  render(client, room, loader) {
    const durationMs = room.song?.durationMs ?? 0;
    const lines = loader.song?.lyrics?.lines ?? [];
    const slider = getInput("#position");
    slider.max = String(Math.max(0, durationMs - Number(slider.step)));
    const roomPositionMs = client.getBackingPositionMs() ?? room.resumePositionMs;
    const positionMs = this.isSeeking ? slider.valueAsNumber : roomPositionMs;
    slider.value = String(positionMs);
    setText(
      "#song-title",
      loader.song?.title ?? (room.song ? "Song" : room.takeId ? "A cappella" : "No song yet"),
    );
    setText(
      "#song-state",
      this.isRoomClosed
        ? "The room has closed. Saving the recordings…"
        : describeSongState(room, loader),
    );
    setText("#elapsed", formatTime(positionMs));
    setText("#duration", formatTime(durationMs));
    setVisible({ "#progress": durationMs > 0, "#lyrics": lines.length > 0 });
    renderLyrics(lines, positionMs);
  }
}
