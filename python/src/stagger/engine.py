"""Runs the command line, which the wheel contains."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path

from stagger.errors import StaggerError
from stagger.jobs import OptionValue, encode_options

# The JVM prints this until the installation has its cache, and has no option to omit it.
INCUBATOR_WARNING = "WARNING: Using incubator modules"


def find_launch_script() -> Path:
    """Return bin/stagger of the wheel, of the enclosing checkout or archive, or on the path."""
    package = Path(__file__).resolve().parent
    for home in (package / "_engine", package.parents[2]):
        if (home / "bin/lib/java.sh").is_file():
            return home / "bin/stagger"
    if script := shutil.which("stagger"):
        return Path(script)
    raise StaggerError(
        "NOT_FOUND",
        "this installation has no engine; install the wheel, or put Stagger's bin on the PATH",
    )


def run_command(name: str, options: Mapping[str, OptionValue], *, shows_progress: bool) -> None:
    """Run `stagger NAME`. Raises its error, and ends it if the caller is interrupted."""
    # The launch script recognizes --local only without a value.
    arguments = [
        f"--{key}" if key == "local" else f"--{key}={value}"
        for key, value in encode_options(options).items()
    ]
    command = ["bash", os.fspath(find_launch_script()), name, "--json", *arguments]
    log_lines = []
    with (
        tempfile.TemporaryFile() as result_file,
        subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=result_file,
            stderr=subprocess.PIPE,
            text=True,
            errors="replace",
        ) as process,
    ):
        try:
            # A notebook shows only what passes through sys.stderr.
            for line in process.stderr or ():
                log_lines.append(line)
                if shows_progress and not line.startswith(INCUBATOR_WARNING):
                    sys.stderr.write(line)
            process.wait()
        finally:
            process.terminate()
        result_file.seek(0)
        result = result_file.read()
    if process.returncode == 0:
        return
    error = json.loads(result).get("error") if result else None
    # Without a document, the log has the cause, such as how to install a missing JDK.
    raise StaggerError(
        error["code"] if error else "JOB_FAILED",
        _name_keywords(error["message"]) if error else "".join(log_lines[-20:]).strip(),
    )


def _name_keywords(message: str) -> str:
    """Append the keyword for each option that `message` names."""
    options = dict.fromkeys(re.findall(r"(?<![\w-])--([a-z][a-z-]*)", message))
    keywords = ", ".join(f"{option.replace('-', '_')}=" for option in options)
    return f"{message} (in Python: {keywords})" if keywords else message
