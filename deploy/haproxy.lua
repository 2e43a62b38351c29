-- Steers connections away from a query node that is busy or down.
--
-- Also closes the connections of a query node that keeps failing its health checks, so that their clients reconnect to another.
-- `on-marked-down shutdown-sessions` would also close them after two late checks, during a planned stop, and when all nodes fail.

-- A node that stops on request has ended its own connections by then.
local FAILURE_TIMEOUT_MILLISECONDS = 12000
-- Half the interval of the checks, so that each passed check is seen.
local POLL_INTERVAL_MILLISECONDS = 500

local MAP_FILE = os.getenv("MAP_FILE")
-- A node passes its check with this status while it uses most of its processors.
local BUSY_STATUS = 203
-- At each poll, the percentage of a busy node falls by this factor, and that of another grows by this step.
local PERCENT_FACTOR, PERCENT_STEP = 0.75, 2

local steered_percents = {}

-- Takes each server's statistics by name. If most nodes are busy, all keep their traffic, because steered traffic costs the least.
local function update_steered_percents(all_statistics, server_count, busy_count)
    for name, statistics in pairs(all_statistics) do
        local percent = steered_percents[name] or 100
        if statistics.check_code == BUSY_STATUS and 2 * busy_count <= server_count then
            percent = math.floor(percent * PERCENT_FACTOR)
        elseif statistics.check_code ~= BUSY_STATUS then
            percent = math.min(100, percent + PERCENT_STEP)
        end
        steered_percents[name] = percent
        core.set_map(MAP_FILE, name, tostring(statistics.status == "UP" and percent or 0))
    end
end

-- The nodes that are down, but have answered their last check with an HTTP status.
local responding_names = {}

-- If no node is healthy, one of those gives the client the SQLSTATE of the failure.
core.register_fetches("choose_responding_server", function()
    local names = responding_names
    return #names > 0 and names[math.random(#names)] or ""
end)

-- After a reload, the former process keeps its connections but runs no health checks. It then uses these results, by server name.
local probed_statuses = {}
local PROBE_INTERVAL_SECONDS = 1

-- Returns "UP" if the node at address passes its health check.
local function probe_status(address)
    local socket = core.tcp()
    socket:settimeout(PROBE_INTERVAL_SECONDS)
    local host, port = address:match("^%[?(.-)%]?:(%d+)$")
    local line = host and socket:connect_ssl(host, tonumber(port)) and socket:send("GET /healthz HTTP/1.0\r\n\r\n") and socket:receive("*l")
    socket:close()
    return line and line:find("^HTTP/%S+ 2") and "UP" or "DOWN"
end

core.register_task(function()
    repeat core.sleep(PROBE_INTERVAL_SECONDS) until core.get_info().Stopping == 1
    for name, server in pairs(core.backends.http.servers) do
        core.register_task(function()
            while true do
                probed_statuses[name] = probe_status(server:get_addr())
                core.sleep(PROBE_INTERVAL_SECONDS)
            end
        end)
    end
end)

core.register_task(function()
    local failure_durations = {}
    while true do
        core.msleep(POLL_INTERVAL_MILLISECONDS)
        local server_count, up_count, names = 0, 0, {}
        local all_statistics, busy_count = {}, 0
        for name, server in pairs(core.backends.http.servers) do
            -- The status is "DOWN 1/2" after one passed check, and "UP 1/2" after one failed check.
            local statistics = server:get_stats()
            local status = probed_statuses[name] or statistics.status
            all_statistics[name], busy_count = statistics, busy_count + (statistics.check_code == BUSY_STATUS and 1 or 0)
            if status:find("^DOWN") and statistics.check_code then
                table.insert(names, name)
            end
            server_count, up_count = server_count + 1, up_count + (status == "UP" and 1 or 0)
            failure_durations[name] = status == "DOWN" and (failure_durations[name] or 0) + POLL_INTERVAL_MILLISECONDS or nil
        end
        responding_names = names
        update_steered_percents(all_statistics, server_count, busy_count)
        -- If most nodes fail, the cause is load or storage, which reconnecting does not help.
        if 2 * up_count < server_count then
            failure_durations = {}
        end
        for name, duration in pairs(failure_durations) do
            if duration == FAILURE_TIMEOUT_MILLISECONDS then
                core.Warning("closing the connections of query node " .. name .. ", which has failed its checks for " .. duration .. " ms")
                core.backends.http.servers[name]:shut_sess()
                local sql_server = core.backends.sql.servers[name]
                if sql_server then
                    sql_server:shut_sess()
                end
            end
        end
    end
end)
