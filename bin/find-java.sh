# shellcheck shell=sh
# Sourced by mvnw and bin/epochsync.

# Succeeds if directory $1 holds Java 25 with the program $2. Starts no process.
is_java_25() {
  [ -x "$1/bin/$2" ] && [ -r "$1/release" ] || return 1
  while IFS= read -r release_line; do
    case $release_line in 'JAVA_VERSION="25'[.\"]*) return 0 ;; esac
  done <"$1/release"
  return 1
}

# Exports JAVA_HOME as a Java 25 installation with the program $1 (java or javac), or exits.
find_java_home() {
  for java_directory in "${JAVA_HOME-}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME-}"/.sdkman/candidates/java/* "${HOME-}"/.jdks/*; do
    if is_java_25 "$java_directory" "$1"; then
      export JAVA_HOME="$java_directory"
      return
    fi
  done
  if java_program=$(command -v "$1") && java_program=$(readlink -f "$java_program") &&
    is_java_25 "${java_program%/bin/*}" "$1"; then
    export JAVA_HOME="${java_program%/bin/*}"
    return
  fi
  echo "epochsync needs JDK 25 and found none: install one (such as Temurin 25) or set JAVA_HOME to it." >&2
  exit 1
}
