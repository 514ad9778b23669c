#!python
"""A wheel's `adhex` command, which runs the program that lies in the package with its libraries."""

import os
import signal
import sys
from importlib.util import find_spec

# Importing the package would load NumPy.
package = find_spec("adhex")
if package is None or package.origin is None:
    sys.exit("adhex: this command's Python has no package adhex")
program = os.path.join(os.path.dirname(package.origin), "bin", "adhex")

# The program finds its headers, and an etcd, from where the command is.
os.environ["ADHEX_LAUNCHER"] = os.path.realpath(__file__)
for ignored_by_python in signal.SIGPIPE, signal.SIGXFSZ:
    signal.signal(ignored_by_python, signal.SIG_DFL)
os.execv(program, ["adhex", *sys.argv[1:]])
