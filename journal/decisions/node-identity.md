# Changed addresses and copied nodes

## A changed address

Sessions follow the source address of authenticated packets, so a node with a new DHCP lease seemed to work. Its record kept the old
address, and each later handshake failed. After five voters had changed, one more failure ended the quorum.

| Option | Verdict |
| --- | --- |
| Peers record the source address | It says nothing about the API address, and differs between peers behind NAT. |
| Repeat the search for the only IPv4 address | Between two leases it would choose a container bridge. It also leaves out nodes with two networks, which need `advertise`. |
| **Poll the interface that had the advertised address** | Chosen. Netlink notifications would save at most 1 s, and only on Linux. |

The node then proposes a `Join` of the same incarnation, which protocol version 1 already executes. A new operation would have had to
wait for the upgrade of the whole cluster. The costs: the scheduler counts a rejoin, and a `Drain` that commits during that one
proposal is overwritten.

## Two agents with one name

Each agent saw another incarnation in its record and joined again: 977 joins in 20 s.

| Option | Verdict |
| --- | --- |
| A displaced process exits | The copy, with the older disk, would stay. |
| Ask the recorded address before joining | A restart with a new address waits for a timeout. It fails if the two cannot reach each other. |
| **Exit when the incarnation that this one replaced joins again** | Chosen. It needs no message or timer, and a restart does nothing new. |

Join counts make the evidence exact: a delayed `Join` of an ended process cannot succeed after a later one. The process that exits
proposes nothing more, so the other stays. The copy is a member for a moment, which can move the node's tasks. Anything that it stores
in that moment is lost with it, so count it as one rolled-back disk. systemd must not restart it, hence the exit status.
