#!/bin/sh
# Usage: unpack_tool.sh etcd|chromium
# Unpacks a program that PATH lacks into .tools/NAME. It needs no root access and starts no service.
set -eu

tool_directory="$(cd "$(dirname "$0")/.." && pwd)/.tools/$1"
work_directory="$tool_directory.partial"
trap 'rm -rf "$work_directory"' EXIT

has_command() {
    command -v "$1" >/dev/null
}

is_usable_etcd() {
    "$1" --version 2>/dev/null | grep -Eq '^etcd Version: 3\.([4-9]|[1-9][0-9])\.'
}

# Unpacks packages and the dependencies that the system lacks, with private package lists.
unpack_debian_package() {
    has_command apt-get || return 1
    rm -rf "$work_directory"
    mkdir -p "$work_directory/lists/partial" "$work_directory/archives/partial"
    packages=$*
    set -- -qq -o Debug::NoLocking=1 -o "APT::Sandbox::User=$(id -un)" \
        -o "Dir::State::Lists=$work_directory/lists" -o "Dir::Cache=$work_directory"
    # An unreachable third-party source fails the update but does not matter here.
    apt-get "$@" update || true
    apt-get "$@" install --download-only --reinstall --no-install-recommends $packages || return 1
    for archive in "$work_directory"/archives/*.deb; do
        dpkg-deb --extract "$archive" "$work_directory/root" || return 1
    done
    rm -rf "$tool_directory"
    mv "$work_directory/root" "$tool_directory"
}

unpack_conda_package() {
    for client in micromamba mamba conda; do
        if has_command "$client"; then
            rm -rf "$tool_directory"
            "$client" create --quiet --yes --prefix "$tool_directory/usr" --channel conda-forge "$1"
            return
        fi
    done
    return 1
}

provide_etcd() {
    unpacked="$tool_directory/usr/bin/etcd"
    if is_usable_etcd "${FEDKIN_ETCD:-etcd}" || is_usable_etcd "$unpacked"; then return; fi
    echo "Unpacking etcd into $tool_directory"
    if unpack_debian_package etcd-server && is_usable_etcd "$unpacked"; then return; fi
    rm -rf "$tool_directory"
    if unpack_conda_package 'etcd>=3.4' && is_usable_etcd "$unpacked"; then return; fi
    echo "Neither apt-get nor a conda client provides etcd 3.4 or later." \
        "Install it on PATH, or set FEDKIN_ETCD to its path." >&2
    return 1
}

provide_chromium() {
    if has_command chromium || [ -f "$tool_directory/environment" ]; then return; fi
    echo "Unpacking Chromium into $tool_directory"
    if ! unpack_debian_package chromium libatomic1 || [ ! -x "$tool_directory/usr/lib/chromium/chromium" ]; then
        rm -rf "$tool_directory"
        echo "apt-get does not provide Chromium. The dashboard test fails until 'chromium' is on PATH." >&2
        return 1
    fi
    # `make test` reads this file. Playwright's driver needs libatomic1.
    cat >"$tool_directory/environment" <<'END'
PATH="$PWD/.tools/chromium/usr/lib/chromium:$PATH"
for directory in "$PWD"/.tools/chromium/lib/*-linux-gnu "$PWD"/.tools/chromium/usr/lib/*-linux-gnu; do
    export LD_LIBRARY_PATH="$directory:$directory/pulseaudio${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}"
done
export FONTCONFIG_FILE="$PWD/.tools/chromium/fonts.conf"
END
    cat >"$tool_directory/fonts.conf" <<'END'
<fontconfig>
  <dir>/usr/share/fonts</dir>
  <dir prefix="relative">usr/share/fonts</dir>
  <cachedir prefix="relative">font-cache</cachedir>
</fontconfig>
END
}

mkdir -p "$(dirname "$tool_directory")"
"provide_$1"
