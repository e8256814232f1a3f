#pragma once

#include "simulation/cell_ledger.h"
#include "simulation/monitored_network.h"

namespace caldera::simulation {

// A RequestObserver that records writes, references and garbage verdicts in `ledger`.
ResponseObserver record_in_ledger(CellLedger& ledger, const Request& request);

}  // namespace caldera::simulation
