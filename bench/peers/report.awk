# Prints the comparison from rows of a name, a count and CPU seconds.
function print_ratio(title, own, peer) {
  printf "%-48s %12.0f %12.0f %7.2fx\n", title, rate[own], rate[peer], rate[own] / rate[peer]
}

{ rate[$1] = $2 / $3 }

END {
  printf "%-48s %12s %12s %8s\n", "Per server CPU-second", "epochsync", "peer", "ratio"
  print_ratio("Changes after a wave; PostgreSQL, join", "wave_changes", "join")
  print_ratio("Changes after a wave; PostgreSQL, hashed subplan", "wave_changes", "subplan")
  print_ratio("Bytes from a warm cache; nginx", "warm_bytes", "nginx")
  print_ratio("Single writes; PostgreSQL, 64 connections", "single_writes", "insert_64")
  print_ratio("Single writes; PostgreSQL, 256 connections", "single_writes", "insert_256")
  printf "%-48s %12.0f\n", "Writes in pushes of about 100", rate["queued_writes"]
}
