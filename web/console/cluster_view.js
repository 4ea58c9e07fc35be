import { callApi } from "./api.js";
import * as components from "./components.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

const ROLE_HEADINGS = { mixer: "Mixers", store: "Stores", coordinator: "Coordinators" };
/** @type {Record<string, Severity>} */
const STATE_SEVERITIES = {
  up: "good",
  catching_up: "warning",
  draining: "warning",
  drained: "muted",
};
const MAX_BANNER_NODES = 10;
const ID_COLLATOR = new Intl.Collator("en", { numeric: true });

/**
 * @param {ClusterNode} left
 * @param {ClusterNode} right
 */
function compareNodes(left, right) {
  return (
    Number(left.state === "up") - Number(right.state === "up") ||
    ID_COLLATOR.compare(left.id, right.id)
  );
}

/** @param {MixerLoad | ClusterStatus} load */
function getSeatUtilization(load) {
  return load.seat_capacity > 0
    ? load.reserved_seats / load.seat_capacity
    : Math.sign(load.reserved_seats);
}

/** @param {MixerLoad | ClusterStatus} load */
function formatSeats(load) {
  return `${formatCount(load.reserved_seats)} of ${formatCount(load.seat_capacity, "seat")}`;
}

/** @param {MixerLoad} load */
function renderMixerLoad(load) {
  const utilization = getSeatUtilization(load);
  const lines = [
    formatSeats(load),
    `${formatCount(load.room_count, "room")}, standby for ${formatCount(load.standby_room_count)}`,
    `${formatCount(load.takeover_count, "takeover")} since its start`,
    ...(load.refusal_reason ? [`Refuses rooms: ${load.refusal_reason}`] : []),
  ];
  return [
    components.renderMeter(utilization, components.classifyValue(utilization, 0.8, 1)),
    ...lines.map((line) => components.renderNote(line)),
  ];
}

/** @param {StoreUsage} usage */
function renderStoreUsage(usage) {
  const utilization = 1 - usage.free_bytes / Math.max(1, usage.capacity_bytes);
  const [free, capacity] = [usage.free_bytes, usage.capacity_bytes].map((bytes) =>
    formatCount(Math.round(bytes / 1e9)),
  );
  return [
    components.renderMeter(utilization, components.classifyValue(utilization, 0.8, 0.95)),
    components.renderNote(`${free} of ${capacity} GB free`),
    components.renderNote(`${formatCount(usage.incomplete_take_count, "take")} to repair`),
  ];
}

/** @param {ClusterNode} node */
function renderNode(node) {
  const name = node.role === "mixer" ? components.renderLink({ rooms: node.id }, node.id) : node.id;
  const badge = components.renderBadge(
    node.state.replace("_", " "),
    STATE_SEVERITIES[node.state] ?? "bad",
  );
  return createElement(
    "div",
    { class: "card node" },
    createElement("div", { class: "node-title" }, name, badge),
    components.renderNote(node.rack ? `${node.address} · ${node.rack}` : node.address),
    ...(node.load ? renderMixerLoad(node.load) : []),
    ...(node.usage ? renderStoreUsage(node.usage) : []),
  );
}

/** @param {ClusterStatus} status */
function renderNotices({ is_stale: isStale, unreachable_room_count: roomCount = 0, ...status }) {
  if (status.required_action) return [components.renderBanner(status.required_action)];
  if (isStale)
    return [components.renderBanner("Not up to date: the coordinator cannot reach etcd")];
  const notices = [
    roomCount > 0 && `${formatCount(roomCount, "room")} without a mixer that answers`,
    status.refusal_reason && `New rooms are refused: ${status.refusal_reason}`,
  ];
  return notices.flatMap((text) => (text ? components.renderBanner(text) : []));
}

/**
 * In a large cluster, a failed store's card is many screens below the mixers'.
 * @param {ClusterNode[]} nodes
 */
function renderFailureBanner(nodes) {
  const failedNodes = nodes.filter((node) => !(node.state in STATE_SEVERITIES));
  if (failedNodes.length === 0) return "";
  const ids = failedNodes.slice(0, MAX_BANNER_NODES).map((node) => node.id);
  if (failedNodes.length > MAX_BANNER_NODES) ids.push("…");
  const count = formatCount(failedNodes.length, "node");
  return components.renderBanner(`${count} down or unreachable: ${ids.join(", ")}`);
}

/** @param {number | undefined} count */
function formatKnownCount(count) {
  return count === undefined ? "unknown" : formatCount(count);
}

/** @returns {View} */
export function createClusterView() {
  return async () => {
    /** @type {ClusterStatus} */
    const status = await callApi("/v1/status");
    const nodes = status.nodes.sort(compareNodes);
    const upCount = nodes.filter((node) => node.state === "up").length;
    const statistics = [
      ["Rooms", formatKnownCount(status.room_count), "open"],
      ["Members", formatCount(status.member_count), "singers and listeners"],
      ["Capacity used", `${Math.round(100 * getSeatUtilization(status))}%`, formatSeats(status)],
      ["Failovers", formatKnownCount(status.takeover_count), "rooms taken over"],
      ["Nodes up", formatCount(upCount), `of ${formatCount(nodes.length)}`],
    ];
    return [
      components.renderTitle("Cluster"),
      renderFailureBanner(nodes),
      ...renderNotices(status),
      components.renderGrid(
        statistics.map(([label, value, note]) =>
          components.renderStatistic(
            label,
            status.is_stale ? "unknown" : value,
            status.is_stale ? "" : note,
          ),
        ),
      ),
      ...Object.entries(ROLE_HEADINGS).map(([role, heading]) => {
        const cards = nodes.filter((node) => node.role === role).map(renderNode);
        return createElement(
          "div",
          { class: status.is_stale ? "stale" : "" },
          components.renderHeading(heading, status.is_stale ? "" : formatCount(cards.length)),
          components.renderGrid(cards),
        );
      }),
    ];
  };
}
