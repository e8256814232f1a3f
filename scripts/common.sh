# shellcheck shell=bash
# Shared by the scripts of this directory. Sourcing it changes to the repository root.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Results that checkouts share. Deleting the directory only costs time.
export CALDERA_CACHE_DIRECTORY=${CALDERA_CACHE_DIRECTORY:-${XDG_CACHE_HOME:-~/.cache}/caldera}

# Prints the first argument, limited to the range from the second to the third.
clamp_number() {
  local value=$(($1 < $3 ? $1 : $3))
  echo $((value > $2 ? value : $2))
}

# Prints the number of parallel jobs: $CALDERA_JOBS, or one for each core with $1 KiB of memory.
get_job_count() {
  local memory_kib
  memory_kib=$(awk '/^MemTotal:/ { print $2 }' /proc/meminfo)
  echo "${CALDERA_JOBS:-$(clamp_number $((memory_kib / $1)) 1 "$(nproc)")}"
}

# Installs the Debian packages among the arguments that are missing.
install_packages() {
  local package missing_packages=()
  for package in "$@"; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing_packages+=("$package")
    fi
  done
  ((${#missing_packages[@]} > 0)) || return 0

  echo "Installing ${missing_packages[*]}"
  local apt=(env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=300)
  ((EUID == 0)) || apt=(sudo "${apt[@]}")
  "${apt[@]}" update
  "${apt[@]}" install -y --no-install-recommends "${missing_packages[@]}"
}

# The same, but their installation starts no service. An existing policy-rc.d decides instead.
install_packages_without_services() (
  policy=/usr/sbin/policy-rc.d as_root=()
  installed_count=$(dpkg-query -W -f '${db:Status-Status}\n' "$@" 2>/dev/null |
    grep -cx installed || true)
  ((EUID == 0)) || as_root=(sudo)
  if [[ ! -e $policy ]] && ((installed_count < $#)); then
    trap '"${as_root[@]}" rm -f "$policy"' EXIT
    printf '#!/bin/sh\nexit 101\n' | "${as_root[@]}" install /dev/stdin "$policy"
  fi
  install_packages "$@"
)

# Usage: extract_guest_package NAME [PACKAGE]
# Extracts PACKAGE (default: NAME) to build/guest-packages/NAME, for a guest of the tests.
extract_guest_package() {
  local directory=build/guest-packages/$1 download_directory
  [[ ! -d $directory ]] || return 0
  mkdir -p build/guest-packages
  download_directory=$(mktemp -d "$directory.XXXXXX")
  (cd "$download_directory" && apt-get -q download "${2:-$1}" && dpkg-deb -x ./*.deb root)
  if [[ -d $download_directory/root/lib/modules ]]; then
    /sbin/depmod -b "$download_directory/root" "$(ls "$download_directory/root/lib/modules")"
  fi
  mv "$download_directory/root" "$directory"
  rm -r "$download_directory"
}

# Installed, they would change this machine's kernel, and make it assemble arrays.
extract_guest_packages() {
  local kernel=linux-image-6.12-cloud-amd64 apt=(apt-get -q)
  [[ ! -d build/guest-packages/$kernel ]] || return 0
  ((EUID == 0)) || apt=(sudo "${apt[@]}")
  "${apt[@]}" update
  extract_guest_package mdadm
  extract_guest_package "$kernel" "$(apt-cache depends "$kernel" | awk '/Depends: linux-image/ { print $2 }')"
}

install_build_packages() {
  install_packages ccache clang-19 cmake lld-19 ninja-build protobuf-compiler \
    libabsl-dev libboost1.81-dev libcli11-dev libcurl4-openssl-dev libfmt-dev libgmock-dev \
    libgtest-dev libipsec-mb-dev libisal-dev libjemalloc-dev libnl-genl-3-dev libprotobuf-dev \
    libspdlog-dev libssl-dev libtomlplusplus-dev liburing-dev libzstd-dev nlohmann-json3-dev
}

install_lint_packages() {
  install_packages clang-format-19 clang-tidy-22 clang-tools-22 flake8 mypy shellcheck
}

# Builds the targets in the remaining arguments with the CMake preset in the first. Concurrent
# builds of one preset wait for each other.
build_targets() {
  mkdir -p "build/$1"
  flock "build/$1" cmake --preset "$1" --log-level WARNING >/dev/null &&
    flock "build/$1" cmake --build --preset "$1" --parallel "$(get_job_count 1500000)" \
      --target "${@:2}"
}
