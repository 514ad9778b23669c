"""What two of these cases share."""

import signal
import time

from cases.harness.hosts import until


def lose_while_restoring(c, host, backup):
    """The host drops off the network as it founds, and is then switched off."""
    foundings = c.log(host).count("founding generation")
    order = c.spawn("records", "restore", backup, "--data", c.data(host), at=host)
    assert until(lambda: c.log(host).count("founding generation") > foundings, 60, 0.002)
    c.running[host].send_signal(signal.SIGSTOP)  # Taking the link down may take too long.
    c.on(host, "ip", "link", "set", "st0", "down")
    c.running[host].send_signal(signal.SIGCONT)
    order.wait(60)
    time.sleep(1)
    c.kill(host)
    c.on(host, "ip", "link", "set", "st0", "up")
