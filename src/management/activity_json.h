#pragma once

#include "management/activity.h"
#include "management/json.h"

namespace caldera::management {

Json make_activity_json(const ActivityReport& report);

}  // namespace caldera::management
