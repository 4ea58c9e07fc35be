# AF_XDP
