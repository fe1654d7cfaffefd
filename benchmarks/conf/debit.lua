-- Debits a batch of impressions atomically. KEYS[1] is a hash from campaign index to remaining micros.
-- ARGV has, for each impression, its candidate count and then each candidate's campaign index and negated price.
-- Returns, for each impression, the position of the funded candidate (its candidate count if there is none) and that
-- campaign's remaining micros.
local key, call = KEYS[1], server.call
local results = {}
local index = 1
while index <= #ARGV do
    local candidate_count = tonumber(ARGV[index])
    local position, remaining_micros = 0, 0
    while position < candidate_count do
        local campaign, negated_price = ARGV[index + 2 * position + 1], ARGV[index + 2 * position + 2]
        -- Debiting first needs one command in the common case. No client can observe the negative balance.
        remaining_micros = call('HINCRBY', key, campaign, negated_price)
        if remaining_micros >= 0 then
            break
        end
        call('HINCRBY', key, campaign, string.sub(negated_price, 2))
        position = position + 1
    end
    results[#results + 1] = position
    results[#results + 1] = remaining_micros
    index = index + 2 * candidate_count + 1
end
return results
