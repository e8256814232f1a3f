#pragma once

#include "support/simulated_links.h"

namespace caldera {

// The Network of one simulated host. It may listen on any address that is not in use; the host
// names "" and "0.0.0.0" stand for its own name.
class SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(SimulatedLinks& links, std::string host)
      : links_(links), host_(std::move(host)) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address) override;
  Task<Result<std::unique_ptr<Stream>>> connect(Address address) override;

 private:
  // Returns the host that listens on `address`, or else the host that `address` names.
  std::string resolve_host(const Address& address) const;

  SimulatedLinks& links_;
  std::string host_;
};

}  // namespace caldera
