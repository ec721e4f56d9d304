# large-host, within the public directory's limit on polls.
name: large-host-public
network: {hosts: 500, accounts: 230000, largest_host: 200000}
load: {rate: 6000, duration: 30s}
expect: {worst_p99: 2s}
