# reports-13: `cluster init` refused IPv6 addresses without a port

- **Found by** a model, trying other projects' public bug reports.
- **How it showed.** `--hosts '[fd00::1],[fd00::2]'` exited with 2.
- **Cause.** CLI11 strips the outer brackets of a value if its option takes extra arguments.
- **Fix.** `--hosts` takes one word.
- **Test.** `test_hosts_may_be_ipv6_addresses_without_ports`.
- **Cost.** Hosts with spaces between them, which the manual never had, are refused.
