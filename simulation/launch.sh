# shellcheck shell=bash
# Sourced by the scripts in this directory.

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
# shellcheck source=bin/find-java.sh
source "$root/bin/find-java.sh"
find_java_home javac

# Compiles the simulation and the modules that it runs, and sets class_path.
build_simulation() {
  (cd "$root" && ./mvnw -q -B -Pfast -pl simulation -am test-compile \
    dependency:build-classpath -Dmdep.outputFile=target/fast/class-path)
  class_path=$root/simulation/target/fast/test-classes:$(<"$root/simulation/target/fast/class-path")
}

# Runs SeedRunner on the class path $1 with the remaining arguments.
run_seeds() {
  "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -XX:+UseParallelGC -XX:+ExitOnOutOfMemoryError -XX:-OmitStackTraceInFastThrow -Xmx4g \
    -cp "$1" io.epochsync.simulation.SeedRunner "${@:2}"
}
