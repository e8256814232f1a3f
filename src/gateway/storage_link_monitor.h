#pragma once

#include "chunk/storage_link_monitor.h"
