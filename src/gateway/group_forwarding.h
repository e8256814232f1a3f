// Routes a connection to the member of a gateway group that holds its attachment.
#pragma once

#include "gateway/options.h"
#include "gateway/storage_access_probe.h"
#include "nbd/server.h"
#include "protocol/cluster_client.h"

namespace caldera {

using OpenedDevice = Result<std::unique_ptr<nbd::BlockDevice>>;

// While `open_device` reports that another member holds the export of `handshake`, relays `client`
// to that member. Returns nullopt when `client` is to be closed: the relayed connection has ended,
// or the holder is unreachable. Otherwise `client` is untouched, and this member is to answer it
// with the returned result of `open_device`.
Task<std::optional<OpenedDevice>> forward_to_holder(Network& network, ClusterClient& cluster,
                                                    StorageAccessProbe& probe,
                                                    const GatewayOptions& options, Stream& client,
                                                    nbd::Handshake handshake,
                                                    nbd::DeviceOpener open_device);

// Lets a member that forwards a connection of `export_name` to this one take over.
Task<> report_storage_isolation(ClusterClient& cluster, const GatewayOptions& options,
                                std::string export_name);

}  // namespace caldera
