#!/bin/sh
# Usage: unpack_tool.sh etcd|chromium
# Puts a program that PATH lacks under .tools/NAME/usr/bin. It needs no root access and starts no service.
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

# Unpacks a package and the dependencies that the system lacks, with private package lists.
unpack_debian_package() {
    has_command apt-get || return 1
    rm -rf "$work_directory"
    mkdir -p "$work_directory/lists/partial" "$work_directory/archives/partial"
    package=$1
    set -- -qq -o Debug::NoLocking=1 -o "APT::Sandbox::User=$(id -un)" \
        -o "Dir::State::Lists=$work_directory/lists" -o "Dir::Cache=$work_directory"
    # An unreachable third-party source fails the update but does not matter here.
    apt-get "$@" update || true
    apt-get "$@" install --download-only --reinstall --no-install-recommends "$package" || return 1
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
    launcher="$tool_directory/usr/bin/chromium"
    if has_command chromium || [ -x "$launcher" ]; then return; fi
    echo "Unpacking Chromium into $tool_directory"
    if ! unpack_debian_package chromium || [ ! -x "$tool_directory/usr/lib/chromium/chromium" ]; then
        rm -rf "$tool_directory"
        echo "apt-get does not provide Chromium. The dashboard test fails until 'chromium' is on PATH." >&2
        return 1
    fi
    # Debian's launcher has absolute paths.
    cat >"$launcher" <<'END'
#!/bin/sh
root="$(dirname "$0")/../.."
for directory in "$root"/lib/*-linux-gnu "$root"/usr/lib/*-linux-gnu "$root"/usr/lib/*-linux-gnu/pulseaudio; do
    export LD_LIBRARY_PATH="$directory${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}"
done
exec "$root/usr/lib/chromium/chromium" "$@"
END
}

mkdir -p "$(dirname "$tool_directory")"
"provide_$1"
