-- Makes wrk replay a file of request bodies. Its last line counts bids and no-matches, and gives the latency of all answers.
local threads, file = {}, nil
good_count = 0

function setup(thread)
  table.insert(threads, thread)
  thread:set("thread_number", #threads)
end

-- wrk starts each thread after its init, but its clock after the last one, so a slow init would inflate the rate.
function init(arguments)
  file = assert(io.open(arguments[1]))
  file:seek("set", math.floor(file:seek("end") * (thread_number % 8) / 8))
  file:read()
end

function request()
  local line = file:read()
  if not line then
    file:seek("set")
    line = file:read()
  end
  return wrk.format("POST", nil, nil, line)
end

function response(status, headers)
  if status == 200 or headers["X-No-Bid-Reason"] == "no-match" then good_count = good_count + 1 end
end

function done(summary, latency)
  local total, seconds = 0, summary.duration / 1e6
  for _, thread in ipairs(threads) do total = total + thread:get("good_count") end
  print(string.format("answers=%d bids_and_no_matches=%d p50=%.2f p99=%.2f", summary.requests / seconds, total / seconds,
    latency:percentile(50) / 1000, latency:percentile(99) / 1000))
end
