-- Makes wrk replay a file of request bodies. Its last line counts bids and no-matches, and gives the latency of all answers.
local threads, requests, index = {}, {}, 0
good_count = 0

function setup(thread)
  table.insert(threads, thread)
  thread:set("thread_number", #threads)
end

function init(arguments)
  local line_number = 0
  for line in io.lines(arguments[1]) do
    line_number = line_number + 1
    if line_number % 8 == thread_number % 8 then requests[#requests + 1] = wrk.format("POST", nil, nil, line) end
  end
end

function request()
  index = index % #requests + 1
  return requests[index]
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
