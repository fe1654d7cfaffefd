-- Lowers the weight of each gateway whose mean response time exceeds the fastest one's. See journal/fleet-latency.md.
local INTERVAL_MS = 100
local EXPONENT = 4
local MAX_WEIGHT = 256
-- HAProxy averages the last 1,024 requests, so a gateway needs traffic for its recovery to be noticed.
local MIN_WEIGHT = 32

local function update_weights(servers)
    local response_times_ms = {}
    local fastest_ms = math.huge
    for name, server in pairs(servers) do
        local stats = server:get_stats()
        if stats.status == "UP" and stats.rtime > 0 then
            response_times_ms[name] = stats.rtime
            fastest_ms = math.min(fastest_ms, stats.rtime)
        end
    end
    for name, server in pairs(servers) do
        local ratio = response_times_ms[name] and fastest_ms / response_times_ms[name] or 1
        server:set_weight(math.max(MIN_WEIGHT, math.floor(MAX_WEIGHT * ratio ^ EXPONENT)))
    end
end

core.register_task(function()
    while true do
        update_weights(core.backends["gateways"].servers)
        core.msleep(INTERVAL_MS)
    end
end)
