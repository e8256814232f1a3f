// Which replaced disks the drain of a storage node waits for.
#pragma once

#include <string_view>

namespace caldera {

struct DiskRegistration {
  std::string_view name;
  std::string_view host;
};

// Whether an operator gives up the replaced `disk` with `node`. `successor_host` is the host of the
// node that now has the name of `disk`, or empty if there is none.
inline bool is_disk_of_node(DiskRegistration disk, DiskRegistration node,
                            std::string_view successor_host) {
  return disk.name == node.name || (disk.host == node.host && successor_host != disk.host);
}

}  // namespace caldera
