-- For wrk: range requests of 64 KiB, of which 80% go to the first 1% of the paths.
-- Arguments: a file with one path per line, and each connection's mean pause in milliseconds.
local RANGE_BYTES = 65536
local paths = {}
local mean_pause_ms = 0

function init(arguments)
  for path in io.lines(arguments[1]) do table.insert(paths, path) end
  mean_pause_ms = tonumber(arguments[2])
  math.randomseed(os.time())
end

function delay()
  return math.floor(-mean_pause_ms * math.log(1 - math.random()) + 0.5)
end

function request()
  local popular_count = math.ceil(#paths / 100)
  local index = math.random() < 0.8 and math.random(popular_count)
    or math.random(popular_count + 1, #paths)
  local offset = math.random(0, RANGE_BYTES)
  local range = string.format("bytes=%d-%d", offset, offset + RANGE_BYTES - 1)
  return wrk.format("GET", paths[index], {Range = range})
end

function done(summary, latency)
  local errors = summary.errors
  io.write(string.format("\n%d %d %d %d %d\n", summary.requests, summary.bytes,
    errors.connect + errors.read + errors.write + errors.status + errors.timeout,
    latency:percentile(50), latency:percentile(99)))
end
