"""A job with a key is refused for a doubt after its run. It is submitted again with that doubt in
`accept`, as the message advises, and with the same key.

It gets the first job's id, and the same refusal with the same advice.
Right: it gives a result, or is refused at submission as another job with a used key.
The control uses a new key.
"""

import adhex
from cases.connectors.kit import CONTROL, end, scratch, truth, with_leads

with scratch(), adhex.Cluster(threads=1) as cluster:
    keys = with_leads(observed_signals=truth()[2] / 1000)
    first = cluster.submit(keys, key="one")
    try:
        first.result()
        raise AssertionError("the job raised no doubt")
    except adhex.Error as error:
        assert '"units"' in str(error), error
    fault = ""
    try:
        second = cluster.submit(keys | {"accept": ["units"]}, key="two" if CONTROL else "one")
    except adhex.BadInputError:
        assert not CONTROL
    else:
        try:
            second.result()
        except adhex.Error as error:
            fault = (
                f"job {first.id} is given again as job {second.id}, and says: {str(error)[-90:]}"
            )
end(17, fault, "the accepted doubt counts")
