// NBD operations that outlast faults. They fail only with an error that the gateway has sent.
#pragma once

#include <memory>

#include "nbd/client.h"
#include "simulation/cell_data.h"

namespace caldera::simulation {

// Retries until the gateway accepts or refuses the export.
Task<Result<std::unique_ptr<nbd::Client>>> connect_with_retries(Network& network, nbd::Uri uri);

// Reads a whole export. Also fails if it does not have `cell_count` cells.
Task<Result<CellValues>> read_export(Network& network, nbd::Uri uri, uint32_t cell_count);

// Returns the parts of `range` that a block status request reports as zeros.
Task<Result<std::vector<CellRange>>> find_holes(Network& network, nbd::Uri uri, CellRange range);

// The two steps of find_holes(), without retries.
Task<Result<std::unique_ptr<Stream>>> connect_for_block_status(Network& network, nbd::Uri uri);
Task<Result<std::vector<CellRange>>> query_holes(Stream& stream, CellRange range);

}  // namespace caldera::simulation
