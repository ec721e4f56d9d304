# The defaults serve a host of 200,000 accounts, all new to the relay, beside one-person boxes.
name: large-host
network: {hosts: 500, accounts: 230000, largest_host: 200000}
load: {rate: 6000, duration: 30s}
relay: {flags: [--plc-unlimited]}
expect: {worst_p99: 250ms}
