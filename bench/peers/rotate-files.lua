-- A wrk script that requests the files from 0 to its argument minus 1 in turn.
local file_count
local index = 0

function init(arguments)
  file_count = tonumber(arguments[1])
end

function request()
  index = (index + 1) % file_count
  return wrk.format("GET", "/" .. index)
end

function done(summary)
  local errors = summary.errors
  local error_count = errors.connect + errors.read + errors.write + errors.status
  if error_count > 0 then
    io.stderr:write(error_count .. " requests to nginx failed\n")
    os.exit(1)
  end
  io.write(string.format("%.0f\n", summary.bytes))
end
