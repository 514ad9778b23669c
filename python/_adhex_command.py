"""A wheel's `adhex` command, which runs the program that lies in the package with its libraries.

It lies outside the package, since importing that would load NumPy.
"""

import os
import sys
from importlib.util import find_spec


def main() -> None:
    package = find_spec("adhex")
    if package is None or package.origin is None:
        sys.exit("adhex: this command's Python has no package adhex")
    program = os.path.join(os.path.dirname(package.origin), "bin", "adhex")
    # The program finds its headers, and an etcd, from where the command is.
    os.environ["ADHEX_LAUNCHER"] = os.path.realpath(sys.argv[0])
    os.environ.setdefault("ADHEX_PYTHON", sys.executable)
    os.execv(program, ["adhex", *sys.argv[1:]])
