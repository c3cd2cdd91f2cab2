package batch

import (
	"time"

	"harborline.example/tidemark/internal/rpc"
)

// A deletion that is delayed in the network would delete what was written meanwhile. A ticket bounds that delay: the gateway first
// asks the node for a ticket and sends it with the entry, and the node refuses the entry once the ticket has expired.

// TicketMethod takes nothing to a node, and returns an Entry.Ticket as a uvarint.
var TicketMethod = rpc.Method{Name: "write.ticket", Lane: rpc.Write}

// TicketTerm is for how long a node takes entries with a ticket that it has given.
const TicketTerm = 3 * time.Second
