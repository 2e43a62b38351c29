-- Closes the connections of a query node that keeps failing its health checks, so that their clients reconnect to another.
-- `on-marked-down shutdown-sessions` would also close them after two late checks, during a planned stop, and when all nodes fail.

-- A node that stops on request has ended its own connections by then.
local FAILURE_TIMEOUT_MILLISECONDS = 12000
-- Half the interval of the checks, so that each passed check is seen.
local POLL_INTERVAL_MILLISECONDS = 500

core.register_task(function()
    local failure_durations = {}
    while true do
        core.msleep(POLL_INTERVAL_MILLISECONDS)
        local server_count, up_count = 0, 0
        for name, server in pairs(core.backends.http.servers) do
            -- The status is "DOWN 1/2" after one passed check, and "UP 1/2" after one failed check.
            local status = server:get_stats().status
            server_count, up_count = server_count + 1, up_count + (status == "UP" and 1 or 0)
            failure_durations[name] = status == "DOWN" and (failure_durations[name] or 0) + POLL_INTERVAL_MILLISECONDS or nil
        end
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
