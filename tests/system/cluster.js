import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

export const BUILD_DIRECTORY = path.resolve(process.env.CUCKOO_BUILD_DIRECTORY ?? "build/release");
export const runProgram = promisify(execFile);

/** Returns the first truthy result of `poll`. */
export async function waitUntil(poll) {
  const deadline = Date.now() + 60_000;
  for (;;) {
    const result = await poll();
    if (result) return result;
    assert.ok(Date.now() < deadline, `timeout waiting for ${poll}`);
    await setTimeout(100);
  }
}

/** A `cuckoo up` cluster in a temporary directory, which is every command's working directory. */
export class Cluster {
  directory = fs.mkdtempSync(path.join(os.tmpdir(), "cuckoo-system-test-"));
  program = `${BUILD_DIRECTORY}/bin/cuckoo`;
  processOptions = {
    cwd: this.directory,
    env: { PATH: "/usr/bin:/bin", CUCKOO_CONFIG: "data/client.toml" },
  };
  #commands = [];

  async start(...flags) {
    const up = this.runCommand(
      "up",
      "--data-dir=data",
      "--base-port=0",
      "--thread-seat-limit=200",
      ...flags,
    );
    const configPath = `${this.directory}/data/client.toml`;
    await Promise.race([up, waitUntil(() => fs.existsSync(configPath))]);
    const config = fs.readFileSync(configPath, "utf8");
    this.origin = config.match(/https?:[^"']+/)[0];
    this.apiKey = config.match(/api_key = .(\w+)/)[1];
  }

  async stop() {
    for (const command of this.#commands.slice(1)) command.child.kill("SIGKILL");
    this.#commands[0]?.child.kill();
    await Promise.allSettled(this.#commands);
    fs.rmSync(this.directory, { recursive: true });
  }

  runCommand(...words) {
    const command = runProgram(this.program, words, this.processOptions);
    this.#commands.push(command);
    return command;
  }

  async queryJson(...words) {
    return JSON.parse((await this.runCommand(...words, "--json")).stdout);
  }

  async callApi(method, path, body) {
    const headers = { Authorization: `Bearer ${this.apiKey}` };
    const response = await fetch(this.origin + path, {
      method,
      headers,
      body: JSON.stringify(body),
    });
    assert.ok(response.ok, `${method} ${path}: status ${response.status}`);
    return response.json();
  }

  /** Returns the process id of a node or etcd member that `cuckoo up` started. */
  findChildPid(nodeId) {
    const pids = fs.readdirSync("/proc").filter((name) => /^\d+$/.test(name));
    const hasNodeDirectory = (pid) => {
      try {
        return fs
          .readFileSync(`/proc/${pid}/cmdline`, "utf8")
          .includes(`${this.directory}/data/${nodeId}/`);
      } catch {
        return false; // The process has exited.
      }
    };
    return Number(pids.find(hasNodeDirectory) ?? assert.fail(`${nodeId} is not running`));
  }

  /** Returns the process id of a mixer's latest relay for "WebTransport" or "WebSocket". */
  findRelayPid(mixerId, transport) {
    const log = fs.readFileSync(`${this.directory}/data/${mixerId}/log`, "utf8");
    const matches = log.matchAll(new RegExp(`the ${transport} relay is process (\\d+)`, "g"));
    return Number([...matches].at(-1)?.[1] ?? 0);
  }

  /** Sends `signal` to a relay, and waits until its successor runs. */
  async replaceRelay(mixerId, transport, signal) {
    const pid = await waitUntil(() => this.findRelayPid(mixerId, transport));
    process.kill(pid, signal);
    await waitUntil(() => this.findRelayPid(mixerId, transport) !== pid);
  }

  /** Joins one `cuckoo sing` per entry of `linkOptionsByName`, and begins a take. `song` is optional. */
  async startTake(linkOptionsByName, song) {
    const { room_id: roomId } = await this.queryJson("room", "create");
    if (song)
      await this.callApi("POST", `/v1/rooms/${roomId}/commands`, { kind: "set_song", song });
    const singers = [];
    for (const [name, linkOptions] of Object.entries(linkOptionsByName)) {
      const index = singers.length;
      const voice = `aevalsrc=0.3*sin(${1400 + 350 * index}*t)*sin(2.1*t)*sin(0.${4 + index}*t):s=44100:d=120`;
      const input = `voice-${index}.wav`;
      await runProgram("ffmpeg", ["-y", "-f", "lavfi", "-i", voice, input], this.processOptions);
      singers.push(
        this.runCommand("sing", roomId, `--name=${name}`, "--input", input, ...linkOptions),
      );
      await waitUntil(
        async () => (await this.queryJson("room", "show", roomId)).members[index]?.is_connected,
      );
    }
    await this.runCommand("room", "play", roomId);
    return { roomId, singers };
  }

  /** Stops the take once it is 3 s long, and returns its id when it is finished. */
  async finishTake({ roomId, singers }) {
    await waitUntil(async () => (await this.queryJson("room", "show", roomId)).frame_index >= 150);
    await this.runCommand("room", "stop", roomId);
    await Promise.all(singers);
    const findTake = async () =>
      (await this.queryJson("take", "list", roomId)).find((take) => take.state === "finished");
    return (await waitUntil(findTake)).take_id;
  }

  /** Exports the take, and checks that it has exactly these stems, each audible and complete. */
  async checkExport(takeId, stemNames) {
    await this.runCommand("take", "export", takeId, "--output-dir", takeId);
    const directory = `${this.directory}/${takeId}`;
    const audioNames = [...stemNames, "mix"].map((name) => `${name}.wav`);
    assert.deepEqual(fs.readdirSync(directory).sort(), [...audioNames, "manifest.json"].sort());
    for (const name of audioNames) {
      const samples = new Int16Array(fs.readFileSync(`${directory}/${name}`).buffer, 44);
      assert.ok(samples.length >= 3 * 48000, `${name} has ${samples.length} samples`);
      assert.ok(
        samples.some((sample) => sample > 5000),
        `${name} is silent`,
      );
    }
    const manifest = JSON.parse(fs.readFileSync(`${directory}/manifest.json`, "utf8"));
    assert.ok(manifest.description.participants.every((participant) => participant.is_complete));
  }

  readBrowserPort(mixerId) {
    const text = fs.readFileSync(`${this.directory}/data/${mixerId}/node.toml`, "utf8");
    return text.match(/^browser_port = (\d+)$/m)[1];
  }

  /** Returns a string setting from the node's configuration file. */
  readSetting(nodeId, key) {
    const text = fs.readFileSync(`${this.directory}/data/${nodeId}/node.toml`, "utf8");
    return text.match(new RegExp(`^${key} = .(.*).$`, "m"))[1];
  }
}
