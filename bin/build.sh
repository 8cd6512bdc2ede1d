# shellcheck shell=sh
# Builds what is outdated in the checkout at $root. Sourced by bin/epochsync and bin/build-archive.

library_directory=${root:?}/cli/target/lib
demo_directory=$root/web/dist

update_jars() (
  cd "$root" || exit
  build_if_outdated build_jars "$library_directory" pom.xml ./*/pom.xml ./*/src/main \
    bin/server-jvm.options
)

update_demo_page() (
  cd "$root" || exit
  build_if_outdated build_demo_page "$demo_directory" web/demo clients/typescript/src \
    server/src/main/resources/io/epochsync/server/console
)

build_jars() {
  find_java_home javac
  echo "Building epochsync. The first build downloads its libraries."
  ./mvnw -q -B -Pfast -Dmaven.test.skip -pl cli -am package
  # A build of another release has left its jars, which would be on the class path too.
  version=$(sed -n 's|^  <version>\(.*\)</version>$|\1|p' pom.xml)
  find "$library_directory" -name 'epochsync-*.jar' ! -name "*-$version.jar" -delete
}

build_demo_page() {
  if ! command -v npm >/dev/null; then
    echo "Building the demo page needs Node.js 20 or later with npm, and npm is not on PATH."
    exit 1
  fi
  echo "Building the demo page."
  # The install scripts compile SQLite, which the page does not use.
  [ -d node_modules ] || npm ci --ignore-scripts --loglevel=error
  npm run --silent build
}

# Calls the function $1 unless its output directory $2 is newer than the remaining arguments.
# Callers use a subshell, which releases the lock.
build_if_outdated() {
  build_function=$1
  time_file=$2/.build-time
  shift 2
  if is_build_current "$@"; then return; fi
  mkdir -p target
  exec 9>target/build.lock
  if command -v flock >/dev/null; then flock 9; else perl -e 'flock(STDIN, 2) or die $!' <&9; fi
  if is_build_current "$@"; then return; fi
  # Recorded before the build, so that a source edited during the build counts as newer.
  touch target/build-start
  "$build_function" </dev/null >&2
  mv target/build-start "$time_file"
}

# Directories are compared too, because deleting a source file modifies only its directory.
is_build_current() {
  [ -e "$time_file" ] && [ -z "$(find "$@" -newer "$time_file")" ]
}
