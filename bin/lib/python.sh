# Sourced by the scripts in bin/. Puts the packages of python/environment.yml on the path, from
# conda-forge, if micromamba is installed.
if command -v micromamba >/dev/null; then
  python_packages=${BASH_SOURCE[0]%/*}/../../python/environment.yml
  python_environment=${XDG_CACHE_HOME:-$HOME/.cache}/stagger/python
  if ! cmp -s "$python_packages" "$python_environment/environment.yml"; then
    micromamba create -q -y -p "$python_environment" --override-channels -c conda-forge -f "$python_packages" >&2
    cp "$python_packages" "$python_environment"
  fi
  PATH=$python_environment/bin:$PATH
fi
