# Sourced by the test scripts, from the repository's root.

target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
mkdir -p "$target"
export CHAINLOAD_TEST_BINARY=$target/debug/chainload
# Spares `pip install ./python` a release build.
export CHAINLOAD_WHEEL_BINARY=$CHAINLOAD_TEST_BINARY

step() {
    printf '\n== %s\n' "$*" >&2
}

need_room() {
    local folder=$1 gigabytes=$2
    (($(df --block-size=1M --output=avail "$folder" | tail -n 1) >= gigabytes * 1000)) && return
    echo "The tests need $gigabytes GB free in $folder. Please make room, and run this again." >&2
    exit 1
}

# Unpacks a Debian package under target/ unless its program is already here. Installing it instead would
# start it as a service, on every boot.
unpack() {
    local package=$1 program=$2
    "$program" --version &>/dev/null && return
    step "unpacking $package into $tools"
    update_apt
    mkdir -p "$tools"
    (cd "$tools" && apt-get download -qq "$package" && dpkg-deb --extract "$package"_*.deb . && rm ./*.deb)
}
tools=$target/tools
PATH=$PATH:$tools/usr/bin

# Debian has none.
fetch_api_server() {
    kube-apiserver --version &>/dev/null && return
    command -v micromamba >/dev/null || { echo "Please install kube-apiserver, or micromamba to fetch it." >&2; exit 1; }
    step "fetching kube-apiserver into $tools"
    local scratch=$tools/conda
    rm -rf "$scratch"
    CONDA_PKGS_DIRS=$scratch/pkgs micromamba create -q -y --no-deps -r "$scratch/root" -p "$scratch/env" \
        -c conda-forge kubernetes-server=1.34
    install -D "$scratch/env/bin/kube-apiserver" "$tools/usr/bin/kube-apiserver"
    rm -r "$scratch"
}

unpack_nginx() {
    PATH=$PATH:/usr/sbin
    local echo=lib/nginx/modules/ngx_http_echo_module.so
    [[ -e /usr/$echo ]] && return
    PATH=$tools/usr/sbin:$PATH
    [[ -e $tools/usr/$echo ]] && return
    unpack nginx false
    unpack libnginx-mod-http-echo false
}

# Installs a Debian package unless the rest of the arguments, as a command, succeeds.
install_unless() {
    local package=$1
    shift
    "$@" &>/dev/null && return
    step "installing $package"
    update_apt
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "$package"
}

update_apt() {
    if ! command -v apt-get >/dev/null; then
        echo "This is not Debian or Ubuntu: please install that yourself, and run this again." >&2
        exit 1
    fi
    [[ -v apt_is_fresh ]] || as_root apt-get update -qq
    apt_is_fresh=1
}

as_root() {
    if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# Makes and enters a virtual environment under target/.
enter_venv() {
    install_unless python3-venv python3 -c 'import ensurepip'
    [[ -x $target/$1/bin/pip ]] || python3 -m venv "$target/$1"
    export VIRTUAL_ENV=$target/$1 PATH=$target/$1/bin:$PATH
}

install_unless build-essential command -v cc
