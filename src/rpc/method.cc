#include "rpc/method.h"
